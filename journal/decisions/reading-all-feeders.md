# Reading all feeders

Date: 2027-01-10. Area: store. Test: `tests/hostile/test_trips_to_the_store.py`.

Each read of the store waits for a majority and a witness. A request that read feeder by feeder took over 40 s with 1,000 feeders and replicas 6 ms apart, and so [failed](../fixes/keys/confirming-a-thousand-feeders.md).

| option | why or why not |
|---|---|
| Only more patience | Six reads for each of 1,000 feeders are minutes at 20 ms, and any change meanwhile starts it again. Not built. |
| The store client's own batching, 64 feeders at a time | The lists used it already. Its trips still grow with the feeders, and it has the deadline of a small read. |
| One read for each kind of key, by prefix | All heads or claims don't fit in one answer. In pages, a head and its votes are of different revisions. Every reader would be written twice. Not built. |
| **Run one feeder's code for many side by side, and send each step's reads as one request** | Chosen, in `store/all_feeders.py`. The readers stay as they are, and what one reads together is still of one revision. |

A page is 10,000 farms, and a feeder counts as at least 10. So trips grow with the data, and not with how it is divided: 1,000 small feeders take as many as 10, and 100,000 farms take eleven times that.

These are single runs, with 1,000 feeders, about 100,000 farms, and replicas 20 ms apart. All the replicas shared three cores of a busy machine. Commands include the start of Python.

| | replicas | farms listed only, s | farms joined, s |
|---|---|---|---|
| `replicas confirm`: the review | 5; 3 | 16 | 60 |
| `replicas confirm --digest` | 5; 3 | 29 | 31 |
| `farms rotate --all` | 3 | 2.3 | 12 |
| `caps load`, one cap for each feeder | 3 | 6.6 | |
| `farms list`; `meters list`; `tariff list` | 3 | 5.7; 3.7; 3.0 | |
| `pause`; `to-share`; `resume` | 3 | 3.9; 2.3; 2.4 | |
| `export` | 3 | 8.8 | |

`replicas replace` took 33 s, with five replicas and 10,000 farms, while tests ran on the same cores.

`apply` still sends 100 feeders in a request, and `farms invite` 16. `status` reads newly ended rounds 64 feeders at a time.
