# Fixes: keys

Newest first. `scripts/journal.py index` writes this list.

- 2027-01-10: [Adding a worker in Kubernetes lost a port](a-lost-port-in-kubernetes.md)
- 2027-01-10: [Viewers were shown any password in the OpenADR address](a-password-in-the-openadr-address.md)
- 2027-01-10: [With 1,000 feeders a theft could not be confirmed](confirming-a-thousand-feeders.md)
- 2027-01-10: [Each new OpenADR limit spoilt the review after a theft](review-spoilt-by-openadr.md)
- 2027-01-10: [Revoked keys and logins that still counted](the-safe-way-by-default.md)
- 2027-01-09: [A founder's first disk helped one thief fork a version](a-founders-first-disk.md)
- 2027-01-09: [A fourth rotation in a round locked the farm out, and left its old keys in](a-fourth-rotation.md)
- 2027-01-09: [`check-proof` passed a table that one replica of three had signed](a-proof-on-one-key.md)
- 2027-01-09: [Two revoked keys made a proof that passed](a-proof-on-revoked-keys.md)
- 2027-01-09: [The page sent a farmer to check the line of a revoked farm](a-revoked-farm-called-silent.md)
- 2027-01-09: [A confirmed request to rotate was lost in a power cut](a-rotation-lost-in-a-power-cut.md)
- 2027-01-09: [A token that was typed once went on setting caps](a-token-left-on-a-viewers-screen.md)
- 2027-01-09: [A token server that takes only HTTP Basic was never logged in to](a-token-server-that-takes-only-basic.md)
- 2027-01-09: [Keys that a thief put back outlived the confirmation](keys-put-back-and-remembered.md)
- 2027-01-09: [A revoked key still counted towards a majority](revoked-keys-in-a-majority.md)
- 2027-01-08: [A farm's first start, and the operator's commands, again](small-waits-again.md)
- 2027-01-06: [A backup that caught a version before its signatures](a-backup-just-before-the-signatures.md)
- 2027-01-06: [A feeder that a thief made up refused every later replacement](a-made-up-feeder-that-refused-replacements.md)
- 2027-01-06: [A revoked farm went on for up to two rounds before it fell back](a-revoked-farm-went-on.md)
- 2027-01-06: [A simulation waited for a farm that the operator had revoked](a-simulation-that-awaited-a-revoked-farm.md)
- 2027-01-06: [Data of release 0.3.0, copied into a new join, brought back an old share](an-earlier-releases-data-in-a-new-join.md)
- 2027-01-06: [A farm that joined again went by the state of its earlier join](old-data-after-a-new-join.md)
- 2027-01-06: [A farm's own key rotations used up the operator's](rotations-that-nobody-asked-for.md)
- 2027-01-05: [A thief's bar on rises in shares never ended](a-bar-on-rises-that-never-ended.md)
- 2027-01-05: [The API kept a certificate that its wrong clock had dated](a-certificate-from-the-future.md)
- 2027-01-05: [A flood took more memory when the API was busy](a-flood-while-the-api-is-busy.md)
- 2027-01-05: [`--out` deleted another program's files](a-folder-that-was-not-a-run.md)
- 2027-01-05: [etcd's memory grew by a key for each version](a-key-for-each-version.md)
- 2027-01-05: [A key that no farm holds passed as proved](a-key-that-only-looked-proved.md)
- 2027-01-05: [A pause, and a version that waits for signatures](a-pause-and-a-stored-version.md)
- 2027-01-05: [A removed login finished a request that it had begun](a-removed-login-finishes-its-request.md)
- 2027-01-05: [A revoked replica's thief could fail every read](a-revoked-witness.md)
- 2027-01-05: [A round that waits for signatures has not ended](a-round-that-has-not-ended.md)
- 2027-01-05: [A thief's check state and version outlasted the confirmation](a-thiefs-check-state.md)
- 2027-01-05: [A thief's lease deleted keys after the confirmation](a-thiefs-lease.md)
- 2027-01-05: [A thief's mark hid every later recovery](a-thiefs-recovery-mark.md)
- 2027-01-05: [A vote under a made-up key crashed every signer](a-vote-under-a-made-up-key.md)
- 2027-01-05: [A farm whose certificate had expired did not say so](an-expired-certificate.md)
- 2027-01-05: [An order was starved by changes of logins](an-order-starved-by-logins.md)
- 2027-01-05: [`to-share` was starved by other orders](an-order-starved-by-other-orders.md)
- 2027-01-05: [`changes` was not in the order of storing](changes-in-the-order-of-storing.md)
- 2027-01-05: [`farms invite --all` lost the tokens that it had stored](half-an-invitation.md)
- 2027-01-05: [Holding all charging after a theft](hold-after-a-theft.md)
- 2027-01-05: [Joining through a revoked replica](joining-through-a-revoked-replica.md)
- 2027-01-05: [The review did not list a farm whose keys a thief had taken out or put back](keys-taken-out-or-put-back.md)
- 2027-01-05: [A replica judged tokens by an old copy of the logins](logins-need-a-quorum.md)
- 2027-01-05: [Three requests that the API mishandled](odd-requests.md)
- 2027-01-05: [Rotating farms' keys, and what one replica can leave at a farm](rotating-farm-keys.md)
- 2027-01-05: [A second confirmation made the same token](the-same-token-twice.md)
- 2027-01-05: [A confirmation could lock the operator out of a rebuilt cluster](the-token-that-backups-know.md)
- 2027-01-05: [The API took TLS 1.2](tls-at-the-api.md)
- 2027-01-05: [Commands gave their token to a revoked replica](tokens-and-revoked-keys.md)
- 2027-01-05: [A cut-off farm stayed above its share for three and a half rounds](two-rounds-of-silence.md)
- 2027-01-05: [What a thief stored outlasted the confirmation](what-a-confirmation-clears.md)
- 2027-01-04: [Enrolment](enrolment.md)
- 2027-01-04: [Compiled code for a user with no home, and testing the guide as root](service-user.md)
