# A gap in meter files made a trial report an overload that never was

Date: 2027-01-09. Area: inputs. Test: `tests/fleet/test_importer.py`.

**How it showed.** An independent check of the trial found it. Three of twelve files lacked two days, from one milking to another. The report gave 184 quarter-hours over the cap and a peak of 153%, for a true 64%.

**Cause.** Studies draw a straight line across a gap, so each of those farms milked for two days.

**Fix.** `fleet import` fills a gap of over an hour from the same time of the nearest days, and says so. Shares, warnings and the refusal of files that lack too much still go by the readings alone.

**Not chosen.** Filling in the scores would also serve a `traces.parquet` from elsewhere, but a count from the fleet's files would then differ from Lowmere's.

**Test.** `test_a_long_gap_is_filled_from_the_days_beside_it_and_not_from_its_two_ends` in `tests/fleet/test_importer.py`.

**Cost.** The battery now runs in such a gap, so that part of the saving rests on guessed load.
