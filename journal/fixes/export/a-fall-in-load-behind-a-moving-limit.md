# A fall in load just after a lower limit was exported

Date: 2027-01-09. Area: export. Test: `tests/control/test_export.py`.

**How it showed.** The promise check found it. A farm with no signal exported 79 kW for 25 s, on a share of 49, after its load fell by 30 kW. Two others stayed a tenth of a kW over.

**Cause.** Figures may be late, so after a change of the solar's limit the demand was taken to have stayed, for 33 s, as far as that change could explain the meter. That held even at a farm whose figures are prompt.

**Fix.** Each clear step in the solar's figure shows whether the meter moved with it. Where it did, the solar excuses no fall in demand. One miss is forgiven, since in that run the load fell within a second of the lease's end. After two, nine are needed. A wrong finding can only curtail more, since rises are treated as before.

**Test.** `test_with_prompt_figures_a_fall_in_load_just_after_a_lower_limit_is_not_exported` in `tests/control/test_export.py`.

**Cost.** In 100 drawn quarter-hours with prompt figures, solar fell by 0.15%, and the time over the share from 1.4% to 0.8%. With late figures neither changed, and an excess is still made up within the quarter-hour.
