# A load and an unload at once left half a tariff

Date: 2027-01-09. Area: inputs. Test: `tests/hostile/test_late_requests.py`.

**How it showed.** An independent check of the operator's tools raced them, and 192 of 288 prices stayed.

**Cause.** The unload listed its days with no condition on that range.

**Fix.** It requires that nothing in the range is newer than what it listed.

**Test.** `test_an_unload_drops_all_or_none_of_the_prices_that_are_loaded_meanwhile` in `tests/hostile/test_late_requests.py`.
