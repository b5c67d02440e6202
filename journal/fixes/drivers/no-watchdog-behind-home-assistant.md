# Nothing tested the battery's own timeout behind Home Assistant

Date: 2027-01-09. Area: drivers. Test: `tests/farm/test_check.py`.

**How it showed.** If Home Assistant died, a battery charged on until its own timeout, or for ever. Known from the project's own documents, and listed
by an independent review.

**Cause.** The check saw the automation stop the battery, and took that for the battery's doing.

**Fix.** The check gives the automation 60 s, so only the battery's own timeout can pass. The pretend battery now has one.

**Test.** `tests/farm/test_check.py`. `tests/drivers/test_home_assistant.py`.

**Cost.** Victron's and Huawei's batteries, with timeouts of a minute, can no longer go live through Home Assistant.
