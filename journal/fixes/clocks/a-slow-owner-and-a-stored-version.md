# One slow clock gave a stored version up

Date: 2027-01-05. Area: clocks. Test: `tests/coordinator/test_stored_versions.py`.

**How it showed.** An independent check set the owner's clock back ten minutes just after a version was stored. Its own signer voted "not yet", the second signed, and the third was
two seconds late. The version was given up, though two replicas signed it.

**Cause.** The owner took the round for one from the future by its own clock alone.

**Fix.** For such a round it now counts each "not yet" as a refusal, and waits while the rest are a majority. A round that really is in the future gets that vote from every sound replica.

**Test.** `test_a_version_outlasts_its_owners_clock_being_set_back_while_a_signer_is_late`, in `tests/coordinator/test_stored_versions.py`.

**Cost.** If a thief stores a future round while another replica of three is down, rounds wait for that replica.
