# 100,000 farms again

Date: 2027-01-08. Area: store.

**The questions.** [The last runs](a-hundred-thousand-farms-live.md) left two that only separate machines can answer, since the farms alone need 250 cores.
Did the relay's own TLS transport make things slower, or were those machines slower? And where does the time go when two of five replicas lose power?

## The machines, not the code

In the slowest earlier round, one machine's farms saved 16 s later than those of the other 31, and one machine is 3% of the farms. So that p99 measured the load generator.
9a66fec7, which has the same relay, then ran once on fresh machines, by the same method:

| p99, seconds | 4ccd19c8, earlier | 2829bc55, earlier | 9a66fec7 |
|---|---|---|---|
| turnaround | 3.1, 2.8, 2.7 | 23.3, 8.3, 8.4 | 2.8, 3.1 |
| from a tick to its signal, round 2 | 2.0 | 3.7 | 2.1 |
| two replicas off: turnaround; longest gap | 36; 50 | 74; 90 | 31; 49 |
| CPU ms a farm: the round; a tick | 1.9; 0.29 | 1.6; 0.37 | 1.4; 0.27 |

That answered the question, so the planned run of 4ccd19c8 on the same machines was stopped before its first round.

## Two replicas off, at 9a66fec7

Seconds after the cut. At 5, the survivors owned every feeder. From 4 to 34, their twelve relays were 80% busy, while each machine had three cores idle: 7 ms for each farm that moved.
In a relay's profile, handshakes were 17%, and TLS writes and reads 23%. 110 feeders dealt about 200 times. From 27 to 33, the launchers' own probes of each other failed. Most rounds published at 36 to 38.
