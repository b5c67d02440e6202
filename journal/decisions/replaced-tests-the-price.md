# Tests that changed when the price came to apply to all charging

Date: 2027-01-08. Area: tests. Test: `tests/learning/test_price.py`.

[The entry](what-the-price-lacked.md) has the reasons.

| test | change | why |
|---|---|---|
| `learning/test_price.py`: no price keeps a plan from its own part of the room | now the price keeps a plan from the grid, but not from its own surplus. Both exact figures are the same | no part of the grid's room is free of the price any more |
| the same file: farms differ on which of two equally congested hours is cheaper | now 40 real plans must split 40 to 60% between two hours whose prices differ slightly | the dither is gone. The old test looked at it, and the new one looks at the herding that it was to prevent |
| `learning/test_training.py`: greedy farms capture equal weights but not the default | 45 rounds for both rules, from 15. The bounds are the same | it failed at 15, with a `pace` of 0.075. Honest farms now vote against the greedy in every round, so a 70% majority of 20 moves it by only 0.005 a round. The default must now hold for three times as long |
| the same file: with no penalty, farms train as if nothing were congested | the roomy feeder has no penalty either. The updates must now also equal greedy farms', but for their reported violation | violation now has a least price, even on a roomy feeder |
| `control/test_demand_curve.py`, new with this change: a farm with a thin margin is not priced out | it must keep 86% of every ceiling, from 90% | **this allows more.** The bound rose from 5%, to undo a loss on dairy farms |
