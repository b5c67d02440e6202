# Three requests that the API mishandled

Date: 2027-01-05. Area: keys. Test: `tests/hostile/test_odd_requests.py`.

**How it showed.** `caps add --end 9999-12-31T23:59` gave an internal error. A login could be called `bob` with a line
break, and then not be removed by name. The API took TLS 1.2, where the documents say 1.3.
Found by an independent review of 2ad6c1b.

**Cause.** The cap's end was rounded up beyond the calendar. The name's pattern ended in `$`, which allows a last line
break. The API's TLS had no lowest version.

**Fix.** An end in the year 9999 means no end, and a start in it is refused. The pattern ends in `(?!\n)$`, as a meter's does:
both are in `openapi.json`, where Python's `\Z` would mean the letter. So does that of a confirmation's `new_token`, where
a last line break would have left a login that no header can carry as the only one. The API takes only TLS 1.3.

**Test.** `tests/hostile/test_odd_requests.py`.

**Cost.** A control system that has only TLS 1.2 can no longer post readings. A login that already has a line break in
its name can be removed with that name.
