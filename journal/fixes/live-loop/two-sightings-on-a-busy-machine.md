# Charging that rose with no owner, and slow batteries that swung

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_late_signals.py`.

**How it showed.** Each was seen once, by an outside check of the live loop on an overloaded machine. No logs were kept, so these are causes that give the same symptoms in the model.

**Charging rose after every replica had gone.** That check allows 4 s for a farm to act on its last signal. A farm may take an increment for 12 s, and the owner counts it for that long. With a signal that is 6 or 11 s late, charging rose from 281 to 418 kW after the owner's death, within the measured room, and ended on time. At 14 s it did not rise. No promise is broken. Another path, a restart that forgot the wait before a climb, has been fixed.

**Slow batteries swung by over 6% of the cap.** Commands expire with their signal. Batteries that answer in 30 s and miss two signals stop, and then come back by increments. On ten seeds, the draw's deviation went from 0.5% or less to 8.2 to 8.8%. Before the owner has learnt how slow they are, it was 2 to 13% with no missed signal. The highest second was 100.4% of the cap, so the swing costs only saving. It stays open: longer commands would outlive their grants.

**Test.** `tests/live_loop/test_late_signals.py`.
