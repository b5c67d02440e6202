# `farm status` gave the whole share under a temporary cap

Date: 2027-01-05. Area: farm. Test: `tests/farm/test_loop.py`.

**How it showed.** A farm in fallback kept to 18 kW under a cut to 60%, and its status said 30 kW.
Found by an independent check; [the work that was set aside](../inputs/the-work-that-was-set-aside.md) had recorded it too.

**Cause.** The status gave the listed share, and the control step a scaled one.

**Fix.** In fallback both take it from `binding_share_kw`. The status has it as `within_kw`, which its sentence on fallback shows.
A first fix put it in `share_kw`, which then gave a share that no roster held (ORD-6); an independent check found that, and `share_kw` is the listed share again.

**Test.** `test_the_status_gives_the_share_that_a_temporary_cap_leaves_it_in_fallback` in `tests/farm/test_loop.py`.

**Cost.** One more field in `farm status --json`.
