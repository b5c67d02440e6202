# `verify` passed a record that was not whole

Date: 2027-01-05. Area: tests. Test: `tests/verify/test_records.py`.

**How it showed.** A run with three breaches gave "Cap kept" and exit code 0 once the end of a history file was cut off, as a full disk can do. So did
an emptied record, an unfinished run, and a doctored `dispatch.parquet`. With no `evidence.bin` it gave a traceback.
Found by an independent review of 2ad6c1b.

**Cause.** An interval with no history counted as an idle battery, and as checked. Lost history was only a note, and the tables that `report` scores
were never compared with the history.

**Fix.** Whatever the record lacks or contradicts itself on is a gap. With any gap no promise is called `kept`, and the exit code is 5, or 1 if a
promise is broken all the same. Where the history lacks an interval, breaches are judged by `dispatch.parquet`.

An independent check found three more. A torn `history/store` or `operations.json` gave a traceback and exit code 1, as for a broken promise: the first is now a gap, and the second
is refused. With `history/owners` lost, P8 was `kept` though no signal had been held to its lease: that is a gap too.

**Test.** The last five in `tests/verify/test_records.py`.

**Cost.** A run on separate machines in which a farm's machine was down now ends in 5, not 0: nothing records what its farms did meanwhile.
