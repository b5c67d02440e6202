# One flipped bit in a saved member list kept the cluster from starting

Date: 2027-01-10. Area: store. Test: `tests/store/test_member_list_file.py`.

**Found by** an independent check of the core. After a clean stop and start, two replicas waited for the third, which asked a wrong port.

**Cause.** Any JSON that parsed was believed, and only a higher number replaces a list.

**Fix.** The file has a checksum, and one that fails it counts as unknown, so it is learnt again from the others. A file with none is still read, and gains one at the next change of replicas.
