# Some bad input to `lowmere.research` was no `UserError`

Date: 2027-01-09. Area: pages. Test: `tests/report/test_every_cap.py`.

**How it showed.** An independent check of studies and reports got `TypeError`, `AttributeError` and `FileExistsError`.

**Cause.** Only some arguments were checked.

**Fix.** Seeds, options, paths and a rule's parts are checked too.

**Test.** `test_bad_input_to_research_is_a_user_error` in `tests/report/test_every_cap.py`.
