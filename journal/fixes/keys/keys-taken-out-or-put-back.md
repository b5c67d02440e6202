# The review did not list a farm whose keys a thief had taken out or put back

Date: 2027-01-05. Area: keys. Test: `tests/enrolment/test_confirmation.py`.

**How it showed.** An independent check emptied one farm's key in the register, and gave another the keys and the claim that it had before it joined again. After the confirmation both
farms were out, and the earlier keys could speak for the second. The review named neither.

**Cause.** It listed only the keys that it dropped. And a claim proves that keys were once a farm's own, not that they are its latest.

**Fix.** The review lists every farm that has no keys. `farms invite` notes each invitation's public key in `keys/invitations`, where no thief can write, and `replicas confirm`
lists the farms whose keys come from any but the latest. It does not shut them out by itself: the latest may simply be unused, which only the operator can tell.

**Test.** `test_the_review_lists_a_farm_whose_keys_a_thief_took_out_or_put_back`, in `tests/enrolment/test_confirmation.py`.

**Cost.** A line in a new file for each invitation, and two more fields in the review.

## Keys from before a rotation

**How it showed.** They come from the same invitation, so they were kept and not listed. Whoever also had the farm's old folder could rotate them first, and so speak for the farm.
Found by an independent check.

**Cause.** A store in which they were put back is the same, byte for byte, as one in which the farm never rotated. Numbering the claims would not help, since the old folder holds the invitation that signs them.

**Fix** (`store/latest_keys.py`). Each replica looks at new claims every 2 s, and keeps each invitation's keys in a file of its own, `farm-keys`. It takes others in their place only if
those keys have signed them, so a claim now carries the farm's last 8 rotations. While a confirmation is due, it stores which claims it disputes, and stores that again if it is changed.
The confirmation shuts those keys out, whichever replica serves it, and lists the farms. At any other time nothing is done with the file, so a restore of an older backup shuts nobody out.

**Tests.** `tests/enrolment/test_earlier_claims.py`, which gave the confirmation only a store, and now has a replica that saw the rotation; and the last test of `test_confirmation.py`.

**Cost.** Two small reads every 2 s on each replica, and a feeder's claims whenever its register changes. A claim gains a field at its end, of up to 2.5 kB, and older ones are read as before.
A sound farm is shut out too, and must be invited again, if a replica missed over 8 of its rotations, or one was stored by a replica that had yet to be upgraded.

**Still open.** Nothing is known of a rotation that no other replica saw: on a lone replica, before the upgrade, within 2 s of the keys being put back, or if every other has lost its disk since.
A confirmation within 2 s of the revocation can come before the disputes. Nor is an earlier invitation listed if the farm was last invited before the first fix, or from another copy of the folder.
After a leak, revoke and invite again. The last test of `test_earlier_claims.py` is expected to fail.

## Later: the farm is the witness

The farm's `Hello` holds its own line of rotations, so it knows what no replica saw. Keys that were only put back give way to its later ones, as after a restore.
If the stored keys and its own were both signed by one invitation, and neither leads to the other, the owner revokes the farm: nothing says which holder is the farm.
That replaces `store/latest_keys.py`, its file on each replica, its two reads every 2 s and the stored disputes. It also covers a lone replica, and a thief that rotates first with no replica's help.

Asking for a common ancestor as proof was turned down: a thief with the store can drop the stored rotations, or make nine more. The invitation's signature is required, since cards are public and any replica's folder can make a certificate.

**Cost.** While the farm is away, the copy speaks for it; the file would have shown that at the confirmation, if a replica had seen the rotation. A copy that had a certificate for new keys before the farm
rotated can now have the farm revoked, once, and so can a folder from over eight rotations ago. Either shows a leak, and a new invitation ends it.
