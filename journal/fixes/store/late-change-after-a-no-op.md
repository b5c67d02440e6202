# A held-up change undid a later one that had nothing to write

Date: 2027-01-10. Area: store. Test: `tests/hostile/test_reads_beside_changes.py`.

**Found by** an independent check of the core. A late `caps cancel` lifted a cap that `caps load` had just confirmed, and a late `tariff load` outlasted `tariff unload`.

**Cause.** A late request is refused by the revisions of the keys that it reads, and those two commands wrote none of them.

**Fix.** The load writes the caps as they are, and the unload marks a deletion.

**Cost.** Loading a file again adds an audit entry.
