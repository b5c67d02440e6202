# An allowance that rises

Date: 2027-01-05. Area: cap-check.

**How it showed.** An independent check put 250 kW that no round had checked on a feeder of 900 kW, and cancelled a temporary cap. When the next round raised
the allowance, the draw jumped to 954 kW for 5 s (SIG-4).

**The cause.** The level was lowered for a rise, but never below what the firm allowance gives, and that has no room for load that its check has not seen.
Tests then showed the same jump in four more cases: when farms leave their shares, when power turns cheap, while one meter alone reports, and when
the allowance rises before a new owner's first signal. In the last two the level was not lowered at all.

**The fix.** A rise adds only the headroom that the meters show, with one meter or two. A new owner compares with the room in the last one's stored record.
Where all batteries may start at once, the level fits both the firm allowance and that headroom.

**The tests** are in `tests/live_loop/test_unchecked_load.py`. Without the fix they reach 1,100 to 1,250 kW.

**The cost**, together with [the fix for a signal that comes back](../live-loop/a-signal-that-comes-back.md), in metered studies of three days. Three of 60 farms (smooth, spiky,
and shocked) saved exactly as before. So did seven of eight with 24 farms, a jump in load and an hour of silent meters. The eighth saved 0.07% less. Five of those
eight were spiky, with a firm allowance that is mostly too small for the fixes to matter. No format changed.

**Left.** The owner takes the present level to be in use. Batteries that were idle under it, and all start at once, are [a known issue](../../../docs/known-issues.md).
