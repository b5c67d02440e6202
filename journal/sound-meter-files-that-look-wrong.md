# Two sound meter files look like wrong ones

**How it showed.** Found by an independent check of `farm import`. A dairy with solar that draws 35 kW by night and 6 kW by day is refused, with the advice to use `--insist`. A Home Assistant file whose inverter was replaced after three days gives 960 quarter-hours of 3,552, with a warning.

**Cause.** Each is the mirror of a fix. Demand that is low in the sun is taken for a supplier's import. A sensor that begins days after another ended is not taken for its replacement.

**Still open.** The fixes stay, since the files that they catch were misread with no message.

**Tests.** The last two in `tests/farm/test_import_gaps.py`.
