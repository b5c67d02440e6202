# A stranger could keep the API busy by asking for its description

Date: 2027-01-09. Area: cap-check. Test: `tests/hostile/test_odd_requests.py`.

**How it showed.** The flood test failed now and then: a farm's join timed out after 10 s while 1,000 connections asked for `openapi.json`.

**Cause.** The description was made anew for each request, in 12 ms. The port admits 128 strangers a second, so they asked for 1.5 s of work each second, and each step of an honest request waited behind a whole batch.

**Fix.** It is made once. The test's flood ends in 14 s, where it took 39, which is the time of the other floods.

**Test.** `test_strangers_cannot_have_the_description_made_again_and_again` in `tests/hostile/test_odd_requests.py`. The flood test is unchanged.
