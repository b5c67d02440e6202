# Reports and signals are sealed datagrams

Date: 2027-01-10. Area: store. Test: `tests/datagrams/test_replays.py`.

A signal used to need a session with the owner. So when a replica died, each of its farms had to notice, shake hands and greet before its grant lapsed at 25 s.
At 100,000 farms that took 49 to 93 s. Now a farm sends one datagram a tick to any relay, and the signal is the reply.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| Who answers a report? | The owner addresses each reply, and the relay only seals it | A relay that keeps the last signal must know who may have it. The owner already does |
| How is a signal dated? | The owner stamps each datagram with its uptime on arrival, and the reply carries that | A relay could estimate the owner's uptime from pings. That needs a clock in the relay, which a simulation in lockstep doesn't give it |
| Which trip dates it? | The quickest of the last minute | Each reply's own would date a replayed report's signal up to 10 s early |
| Nonces | A random number for each start, and a counter, with IPsec's window | Random ones need a list of all that were seen, and one that is forgotten can be replayed |
| How does a farm get its keys? | A header in the relay's answer, as for the replica list | A message would need an offer first, and could not be tied to the server's TLS key |
| A farm's name | Half for the site and half for its key | A hash of the key alone: a simulation's register names no keys |
| When does it retry? | When its last *signal* is 12 s old | Two seconds after a report: meters' signals are not in step with reports, so most would be retried |
| Which nonces may be answered? | Those of the last 22 s | Only this tick's: a signal that crosses a report, or follows a lost one, would be dropped. The dating makes an old nonce safe |
| The budget for retries | An answered report earns half of one | One in ten ticks: a second failure within 25 minutes would find it empty |
| Two computers with one farm's keys | The owner serves one start at a time | Matching the counted stock leaves feeders with meters uncovered |
| A process of its own for UDP | No. The relay reads all waiting datagrams in each turn of its loop, and handshakes are already paced | It would need its own links to every worker |

## Figures

The machine was busy, with a load of 50 to 110 on 32 cores. Each row is the real programs with `init`'s settings: five replicas and 12 farms.
The owner's replica and the one with the most other farms were paused for 50 s, three times. Each pause hit 7 to 11 of the farms.

| | UDP | UDP dropped |
|---|---|---|
| no meter: grants that lapsed | 0 of 36 | 0 of 35; one unknown |
| two meters | 0 of 36 | 0 of 36 |

A farm's status shows its signal only while it has an award. The unknown farm's award ended at a quarter-hour, 18 s into the pause. In a later run of two pauses, none of 24 lapsed.
Upgrading three replicas of the last release in turn, with two farms before and three after, lapsed no grant.

On whole nodes, between rounds, with IPv4 headers and in MB for 31 days:

| | an ordinary farm | a keeper |
|---|---|---|
| before, on TLS | 98 | 181 |
| signals by datagram, reports still polled | 113 | 184 |
| reports by datagram too | 89 to 91 | 143 to 146 |

Each farm also used to connect to every replica about once an hour, only to hear of a newer replica list. By calculation that was 6 MB a month for each replica.
It now asks by datagram, and connects only if there is news or no answer.

A farm is silent once its report is two looks overdue, which is 11.3 to 12.3 s after its last one; it was 17 s. The first look sends it an empty reply, so that it repeats a lost report in time.
Ten seconds can't be had from reports that are ten seconds apart.

## What went wrong

- The first datagram over TLS overtook `Hello`, which waits for the logbook. Relays turned those farms away.
- A keeper's late answer crossed the signal, so the owner sent the signal again in every tick: 40 MB a month.
- A simulation's relays run on a fast clock, and so forgot farms between a request and its reply. They now count sweeps.
- A first timing that was lost was never asked for again. It goes over the session.

## Redials

A farm that still gets signals makes its next session at a random time within 1.2 ms for each farm in the cluster, and 20 s before its deadline at the latest.
Under about 4,000 farms it doesn't wait. While farms may be waiting, a round is sealed early only if all are present, or they would miss its check.

## Replaced tests

- `test_farms_line.py` counts datagrams too. Its limits are tighter: 95 and 150 MB in place of 150 for the least, and 13 s in place of 20.
- `test_outages.py` looked at `status` as soon as batteries charged after the quarter-hour's end, which can be before its first signal. It now looks 12 s after the end, where it used to allow up to 60.
- The rig of the live sum judged a reading by a farm's last sample of a tick. It now goes by the sample under the stock that the reading counts.
- Two planted provocations in `test_planted_live_bugs.py` moved with the code that they change.
