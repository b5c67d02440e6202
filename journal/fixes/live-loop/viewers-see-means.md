# Viewers see the draw as quarter-hours' means

Date: 2027-01-08. Area: live-loop.

A viewer's token showed the feeder's draw every second or so. A milk cooler or a battery that switches is a step of a known size, so
a wall screen or a Prometheus server held large farms' routines. With the live sum this would have held for every feeder.

| option | outcome |
|---|---|
| The mean of the quarter-hour so far | No protection: two readings of a running mean give the draw between them |
| A minute's or five minutes' mean | Steps still show, to that minute. It would also need new state at the owner |
| **The last whole quarter-hour's mean** | Chosen. Viewers already had it in `rounds`, so they learn nothing new |

The cut, the increment, the time over the cap and the reserves that follow the draw had to go too: the increment is the headroom. The test
changes all of those at once, and requires the viewer's answer to be the same. Alarms stay, so a viewer learns that the draw has been over the
cap for 30 s. The cost is that Prometheus, which should hold a viewer's token, graphs no signal.
