# Two sound meter files looked like wrong ones

Date: 2027-01-09. Area: inputs. Test: `tests/farm/test_import_gaps.py`.

**How it showed.** Found by an independent check of `farm import`. A dairy with solar that draws 35 kW by night and 6 kW by day was refused, with the advice to use `--insist`. A Home Assistant file whose inverter was replaced after three days gave 960 quarter-hours of 3,552, with a warning.

**Cause.** Each was the mirror of a fix. Demand that was far below the night's was taken for a supplier's import. A sensor that began over a day after another ended was never taken for its replacement.

**Fix.** A demand is refused only for what an import alone does (`meter_files/net_demand.py`):

- In the sun it is under a quarter of the farm's base load. That is taken from demand and solar together, which is no less than the true demand however the column is read.
- Or it falls by about a kW for each that the sun gains from one day to the next, by five standard errors. With three, and a weaker correction for few days, up to 3% of sound weeks of a dairy were refused.

A demand that is only low by day is read, with a warning.

A sensor replaces the last of its type to end before it, if its highest figures are at least two thirds of that one's. The time between the two stays a gap, and a warning names the pair. Days that are left out at a file's start are now named too.

An independent check of this fix set the new sensor up days early, and its zeros between the two were stored as 0 kW. They are a gap now.

**Measured.** Each load was given a measured array's output, with a peak of 0.3, 1 and 3 times its mean. The table has the percentage of 27-day files that were refused, before and after. The dairies are synthetic, 60 of each kind.

| load | true demand | import, 0.3 | import, 1 | import, 3 |
|---|---|---|---|---|
| night-rate dairies | 100, 0 | 100, 95 | 100, 100 | 100, 100 |
| dairies | 0, 0 | 0, 3 | 45, 72 | 98, 100 |
| 29 measured plants | 0, 0 | 7, 16 | 33, 59 | 79, 83 |
| every second of 269 measured homes | 6, 2 to 5 | 29, 29 | 70, 75 | 96, 98 |

Why those few homes are refused was not examined. Some may have panels of their own.

**Tests.** `tests/farm/test_import_gaps.py`, from `test_the_true_demand_of_a_farm_that_works_by_night_is_read_beside_its_solar` on.

**Cost.** With the smallest panels, the import of a night-rate dairy gets only the warning in 5% of 27-day files, and 27% of three-day ones. An array that is lost for good, before another of its size is added, passes for replaced, with the warning.
