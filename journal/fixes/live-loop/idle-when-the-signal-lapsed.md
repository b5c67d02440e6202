# A lapsed signal held nothing back at a battery that was idle

Date: 2027-01-06. Area: live-loop. Test: `tests/control/test_steering.py`.

**How it showed.** Found by an independent check of the farms' and meters' real programs, in two ways (SIG-4).

- Other load took a feeder to 99% of its cap while batteries were idle, and the level fell to 0.78. Both meters died, and power turned cheap. The draw went to 140% of the cap.
- A signal was holding batteries to 76 kW. One meter died, so they gave back what they had charged beyond firm. The other died, and they went to 350 kW: 130%.

**Cause.** [The hold](a-lapsed-signal.md) was set only if the battery wanted to charge in that very sample. Any other sample erased it.

**Fix.** Every level under 1 sets the hold, at the charging that it left. For an idle or discharging battery that is none. The level times what it might later want
would not do: idle batteries give the regulator nothing to cut, so 0.78 said little of the room.

**Cost.** A farm that is cut off under any level below 1 while it isn't charging can't charge until it is back, nor refill its backup. If only the signal is lost, it can't until
a later round's outcome. The loss in saving was not measured. Idle farms now also [write the hold](a-power-cut-under-a-signal.md).

**Test.** `test_so_it_does_at_a_battery_that_was_not_charging_at_the_last_signal` in `tests/control/test_steering.py`,
`test_a_farm_that_was_idle…` and `test_giving_charge_back…` in `tests/farm/test_signal.py`, and `tests/live_loop/test_lost_at_rest.py`.
The check's two cases were run again, and stayed at 99% and 95% of the cap. But that shows little: in the first the firm allowance came out as 0, and in the second
no farm was seen giving charge back under the firm-only signal.

## At level 1

Found by its author while fixing that. While batteries are idle and the draw is under the regulator's aim, the level rests at 1, however little room is left.
If the signal is lost then, farms go to their firm limits: 146% of the cap in the test, from a draw of 90%.

One fix was tried. The owner sent at most 1023/1024 whenever the reading plus the firm room was over the cap, so that every farm kept a hold. That held the cap in the test.
But the reading includes charging, so it also acts on ordinary cheap nights: three cases of `test_one_impossible_reading…` failed, which ask for the whole firm allowance.
Any farm that was cut off while idle on such a night would not charge until it was back. It was left out because that cost had not been measured, nor the cluster's tests run with it.

[A narrower form](a-level-that-rests-at-1.md) has since fixed that test's case. [A later one](the-part-of-firm-that-fits.md) fixed the rest.
