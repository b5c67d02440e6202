# Readings taken under a fast clock kept out the true ones

Date: 2027-01-05. Area: clocks. Test: `tests/farm/test_records.py`.

**How it showed.** A farm booted two hours fast with no link, and recorded 5 kW for half an hour. When that time really came, its true 60 kW was dropped.
Found by an independent review of 2ad6c1b.

**Cause.** The first reading of an interval always won, which suits only a clock that is wrongly set back.

**Fix.** The logbook notes which readings were dated before the coordinator had confirmed the clock. A reading of the same interval under a confirmed
clock replaces such a one. Nothing else does: between two unconfirmed readings nothing says which is true.

**Test.** `test_a_reading_is_replaced_only_if_its_clock_was_unconfirmed_and_the_new_ones_is` in `tests/farm/test_records.py`.

**Cost.** The logbook gains a table, which an older Lowmere ignores. Its format stays, and older readings count as confirmed.
