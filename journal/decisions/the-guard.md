# The guard

Date: 2027-01-08. Area: cap-check.

## The problem

With no meter, the live loop knows only what farms report. One that reports no draw hides up to its connection. In a model with no guard, that caused 111 breaches on 200 dairy farms.
Reserving the largest connection is complete, but it is 27% of the cap on 30 homes, and 32% on 30 factories.

## Floors

Start each farm's range at its connection less G. Then no farm can hide more than G, and one that draws less than its floor is counted at it.
The feeder loses G, plus what farms are under their floors. So G has a best value, which depends on the roster.

Shares of the optimum, from one `study` each on seed 0, before the guard's room was sold. None breached.

| G | 30 homes | kW | 30 factories | kW |
|---|---|---|---|---|
| the largest connection | 0.599 | 400 | 0.581 | 464 |
| the second | 0.634 | 363 | 0.663 | 310 |
| the fourth | 0.668 | 272 | 0.704 | 191 |
| the sixth | 0.664 | 263 | 0.693 | 155 |
| **least expected loss**, with draws up to twice a farm's part of the cap | 0.669 | 288 | 0.701 | 219 |
| the same, up to four or eight times | 0.657 | | 0.701 | |

A fixed rank is as good on these two. But with three equal large farms among small ones, the fourth connection gives all three a floor of nearly their whole connection.
The expected loss allows for that, and needs only the roster. So floors change only when the roster does, which matters because each change costs the live sum a new deal.

## Two wrong rules

My first rule took every farm to draw its share when the cap binds. On 24 like farms that set every floor at the share, so the floors alone filled the cap and nothing charged.
Draws average the share, but half of them are under it.

The next counted only lost room. On 20 like farms it still put 10% of the cap in floors. That room is seldom lost, but the owner can't tell floors from load,
so they delay discharge and hide breaches. Each kW of floor now costs 0.1 kW more.

## The declared guard

With `guard = declared` there are no floors. G is the largest bound that any farm has when absent, and no farm charges above it. It covers a failed meter, but not a planned lie.

| | 30 homes | 30 factories |
|---|---|---|
| `connection`, with floors | 0.674 | 0.703 |
| `declared` | 0.690 | 0.636 |

I expected it to win on both. But a declared peak, rounded up and with the design rise, is nearly the whole connection where that is listed tightly, as it is in these fleets.
Floors do better there. It pays where a connection is listed far above what its farm ever draws.

## The fallback allowance's guard

The hourly sum has no floors, so a liar can hide its whole connection there. With all farms cut off, the fault model also lets any one be at its connection.
So the fallback allowance leaves room for the two largest. With the firm cap at half the cap, that leaves none on most feeders of under 100 farms.

## When meters pay

Two meters need no guard. Against them, the guard and the floors cost about 0.2 of the optimum on the two small fleets, where they can take 32% and 39% of the cap.
In a model of 900 dairy farms, where they take under 5%, they cost 0.02. `room_taken` advises meters from a tenth of the cap. That threshold is chosen, not measured.
