# Which of two records of a quarter-hour stands

Date: 2027-01-10. Area: store. Test: `tests/coordinator/test_standing_records.py`.

**The problem.** A quarter-hour gets a second record when its owner revises it, when a wrong clock dates other readings to it, and when a restore brings an old value back. Writers had one rule and readers another. Independent checks lost a signed breach in three ways.

| option, weighed by reading | why not |
|---|---|
| The later write wins | A restore and a file have no order, and a clock that is set back writes last |
| The narrower bounds win. It needs no new field | A meter that is found to read low rightly widens a record, and a restore would bring the `no` back |
| The hull of both | Misdated readings would turn every true `yes` into `possibly` |
| A restore skips quarter-hours that the store has | The store's may be the misdated one, and files would still need a rule |
| **One function of the two records** | Chosen. Writers, readers and the proof all merge with it |

**The rule**, in `store/draws.py`:

1. The same readings keep their first record, with the widest bounds found since. So a later schedule of caps, source or owner changes nothing.
2. Of different readings, those whose clock was vouched for longer stand, and then those that cover more. An owner's revisions only add seconds, so its last one stands.
3. But a proved breach stands over a record whose bounds deny it. `confirm-clock` vouches for a span of time, so it also vouches for a clock that is later set back into that span.

**What it can't tell.** Where both clocks were vouched for, one witness was wrong, and the third step keeps the breach even if that was the misdated one. Where neither was, both say `possibly`.

**Beside 0.7.0.** It skips the new fields, and drops them from a day that it rewrites. A record without them counts as vouched for, unless its bounds run from nothing to over the cap. Both releases give the same table, except where a day has two values, a quarter-hour has two sources, or an owner has yet to file the last one. Then the command takes the table of the majority, which three or five running replicas always have, and otherwise writes nothing.

**What failed.** The owner at first protected vouched readings only from a clock that was over two minutes behind them. A clock that was set back then widened the breach in the last two minutes of catching up.
