# An independent check of the fixes to the signal's path

Date: 2027-01-10. Area: live-loop. Test: `tests/secagg/test_live_takeover.py`.

The checker wrote none of these fixes. It ran real replicas and nine real farms as separate processes, with stand-in Modbus inverters,
on four cores of a busy machine. Network faults were made in namespaces. There were three replicas and no meter, unless a row says otherwise.
Each case ran once. Nothing here says anything about 100,000 farms: with nine, farms hardly wait their turn to greet.

## What held

A farm drew 120 kW. Times run from the command's return until its own meter was under the limit; 0 means that it already was.

| order | just after, or during | time |
|---|---|---|
| a site's cap of 30 kW | no fault | 0 s |
| | a change of address | 1.4 s |
| | a change of address, with UDP blocked | 3.6 s |
| | a planned stop of the owner's replica | 0 s |
| | TCP blocked | 1.0 s, and it charged again 1.0 s after the cap was cancelled |
| | a killed worker, with TCP blocked | 1.0 s |
| | a killed worker, with 30% of datagrams lost each way | 0 s |
| `to-share`, at three farms | the owner's replica killed, and one farm's address changed | 0.8 s |
| a lower `import_kw` in the roster | a change of address | 7.4 s |

- **A farm with UDP but no TCP** kept to its share for five minutes after `to-share`, and was listed as silent.
- **Upgrade from 15875472.** Two farms were upgraded, and then the three replicas in turn. Neither the two new farms nor the two watched old ones stopped charging as the replicas restarted. Both kinds then obeyed a site's cap at once. After all three replicas were killed together, both kinds stopped for 11 s.
- **Loss.** Farms with 30% loss, or with no UDP, charged without a break through a killed worker and three restarts 20 s apart.
- **Two copies of a farm** never charged together, through four killed workers. The first charged again 57 s after the copy was stopped.

## Found, and still open

**A lone replica's restart now stops charging.** Its relay forgets the last tick, so the owner [deals afresh](../fixes/live-loop/ticks-guessed-by-time.md), even on nine farms.
Batteries stopped for 3 to 8 s in four of four planned restarts. At 15875472 they stopped in one of four, for 12 s. The epoch was ready 6 or 7 s after the takeover, where it had taken under 2.
Three of those seconds are spent waiting for other relays, of which there are none. A lone replica could reserve its ticks in the store, but a record would have to show that its writer did so.
The test is `test_a_lone_replicas_new_owner_needs_no_deal`, which passes if only the worker restarts.

## Leads, from reading only

- An error over a farm's *datagram* reloads the owner, but names no suspect, and a suspect is turned away only when it greets. So a datagram that always raised would stop its feeder again and again (P7). No such datagram is known.
- After a new owner, one of 0.7.0 leaves `CatchUp.is_lacking` true. Its farms then greet the next owner at once, and not in turn.
- If a restore gave an owner the very fence of an earlier one, farms would take its first editions for stale, and still pass its signals.
- A farm with no TCP gets no pads when a change of roster causes a deal. One stopped charging 44 s after such a change, and `status` did not list it as silent nine seconds later. This was seen once, and not compared with 15875472.

## The tests that were changed

| test | as strict? |
|---|---|
| `test_a_new_owner_does_not_ask_about_a_tick_whose_entry_the_last_one_sent`, with no majority | No: it allowed 4.4 ticks, and any two sums. It again demands two exact, consecutive ticks within 2.4. Giving the farms sessions is needed, since a deal takes them |
| `test_an_owner_that_never_reached_most_relays...` | Yes, but for the sessions. It fails if the tick is not stored, and if the successor ignores the stored one |
| `test_a_new_owner_asks_nothing_of_a_tick_that_the_last_one_brought_forward...` | Yes, but for the sessions. It fails if the owner inherits with no majority, and if it does not number its ticks after the old pads |
| an error over one farm's message, in `coordinator/test_relay.py` | Weaker by design: the other farms now lose their sessions too |
| `coordinator/test_between_rounds.py`, `schedules/whole/checker.py` | Yes. Each allows only what editions add |

The tests that were deleted with 0.6.0's wire, and those that moved to sealed datagrams, were not read line by line.
