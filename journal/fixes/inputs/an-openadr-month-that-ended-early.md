# An OpenADR 3 cap for a month ended up to three days early

Date: 2027-01-09. Area: inputs. Test: `tests/openadr/test_version_3.py`.

**How it showed.** An event from `2027-03-01T00:00:00+01:00` for `P1M` was stored as ending on 28 March, with no alarm. Found by an independent check of the connectors.

**Cause.** The month was added to the date in UTC, which was 28 February.

**Fix.** Months and years go by the offset in which the start was written. An interval with no start takes the offset of the one before. OpenADR 2.0b writes only UTC.

**Test.** The cases with `P1M` in `tests/openadr/test_version_3.py`.

**Cost.** None. An offset says nothing of summer time, so a month in which the clocks change ends an hour from local midnight, as ISO 8601 has it.
