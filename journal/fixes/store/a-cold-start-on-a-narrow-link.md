# A cold start fills a narrow link, and it stays full

Date: 2027-01-09. Area: store. Test: `tests/deployment/test_open_bugs.py`.

**How it showed.** It was on the project's own record at 250,000 farms, and an independent review listed it as a bug. I showed it with `benchmarks/scale here 900 --feeders 6 --workers 2 --round-s 120`,
in a network namespace where `tc` limited all traffic to the relays' ports, with a queue of 200 KB. Unlimited, these farms send about 1.2 Mbit/s once they have started.

| link | change | published, of 18 | links to relays that were lost |
|---|---|---|---|
| 1 Gbit/s | none | 18 | not counted |
| 3 Mbit/s | none | 0 | not counted |
| 3 Mbit/s | a worker awaits 4 stocks, not 256 | 0 | 714 |
| 3 Mbit/s | a link to a relay may be silent for 60 beats, not 5 | 1 | 4 |
| 3 Mbit/s | that, and 8 stocks | 1 | 4 |

Each is one run of three rounds, on four busy cores. In every narrow one the link was still full after six minutes.

**Cause.** I expected the deals, and one budget for the cluster to cure it. The third row refutes that. Workers' links share the queue with 900 farms, are given up, and take their farms and stocks with them.
With that ended too, updates got through (829 in the last round, against 129), but checks did not. What else fills the link is not known.

**Still open.** Neither change was kept, since each slows a sound cluster's start or failover. The test in `tests/deployment/test_open_bugs.py` shows only the first step, on a modelled link: replies wait 20 s behind the stocks.
