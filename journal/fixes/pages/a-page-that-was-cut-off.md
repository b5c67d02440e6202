# The farmer's page was cut off after a tenth of a second

Date: 2027-01-09. Area: pages. Test: `tests/farm/test_farmer.py`.

**How it showed.** Once in CI, a browser saved a statement and was left on its own error page.

**Cause.** The server took the protocol that `connect_accepted_socket` returns for its HTTP handler. With TLS, uvloop returns its own. So after a first
wait of 0.1 s, an AttributeError aborted the connection. Any answer that took longer was lost, as most would on a small computer. Chromium tries a
failed address again by itself, which is why the statement still arrived. On four overloaded cores, 20 of 91 downloads ended so.

**A wrong guess.** The first fix blamed two reads of the keep-full switch that overlapped. That test makes no such reads. They can overlap on a real farm, though,
where the earlier could end last and hide the switch for a sample, so they still take turns.

**Fix.** The server makes the handler itself. A connection now lasts until its answer is sent, or for 20 s.

**Tests.** `test_a_page_that_takes_a_second_to_make_is_sent_whole` and `test_a_slow_read_of_the_switch_does_not_undo_a_later_one` in `tests/farm/test_farmer.py`.

**Cost.** A visitor who shakes hands and says nothing keeps one of the 32 connections for 20 s, as was intended.
