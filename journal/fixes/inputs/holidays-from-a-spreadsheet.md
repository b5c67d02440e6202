# Holidays did not survive a spreadsheet

Date: 2027-01-10. Area: inputs. Test: `tests/tariffs/test_holidays.py`.

**Found by** an independent check of an engineer's work. `25/12/2027` was refused, which stopped a whole `apply`.

**Cause.** The file had a parser of its own, for ISO dates only.

**Fix.** It uses the reader of every other file's times.
