# A read-only disk at the start stopped the controller for good

Date: 2027-01-05. Area: farm. Test: `tests/farm/test_disk.py`.

**How it showed.** On a read-only disk the controller exited with 2, after which its systemd unit never tries again. Nothing held the farm to its share. A rotation of
keys that could not be finished on a full disk ended in the same way.
Found by an independent review of 2ad6c1b.

**Cause.** Both were taken for a bad config.

**Fix.** A data folder that exists, on a file system that is read-only, is no longer refused: the controller runs from memory, in fallback, and reports
`disk` and `logbook` to the co-op. With half-replaced keys it can't run, so it exits with 1, and is started again until the disk is well.

**Test.** The tests of a read-only disk and of a rotation in `tests/farm/test_disk.py`.

**Cost.** On such a disk `farm status` gets no answer, since the controller can't make its socket. The log says so.
