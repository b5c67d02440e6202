# `status` went back, and lacked confirmed orders

Date: 2027-01-05. Area: pages. Test: `tests/hostile/test_late_requests.py`.

**How it showed.** Just after a confirmed `to-share`, `resume` or `set-cap`, `status` showed the old state. Asked of two
replicas after a round, the second could show the version before.
Found by an independent review of 2ad6c1b.

**Cause.** The monitor gave everyone its last look at the cluster for a second after that look had ended.

**Fix.** A request is answered only from a look that began after it came. Requests that wait meanwhile share the next
one. `/readyz` needs no login and shows nothing of the store, so it still reuses a look for a second.

**Test.** `tests/hostile/test_late_requests.py`.

**Cost.** Every `status`, scrape and poll of the page costs a look, though only one runs at a time.
