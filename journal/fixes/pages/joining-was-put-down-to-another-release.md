# The farmer's page put joining down to another release

Date: 2027-01-10. Area: pages. Test: `tests/farm/test_reason.py`.

**Found by** an independent check of the privacy fixes. `farm status` listed `Application` with no words beside it. By the code, the page called it, and each request for the weather, "sent by another release".

**Cause.** Both had just been added to the record of what is sent, and not to the two lists of words.

**Fix.** Both lists have them.
