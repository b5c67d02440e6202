# Checking the closed loop

Date: 2027-01-08. Area: live-loop.

## The problem

`lowmere verify` and the seeded schedules checked a level, a firm allowance and a sum of 1,930 values. All three were replaced, and
the live sum was new. The checker may import none of that code, so each rule had to be worked out again.

## What is recomputed, and what is only bounded

The old checker copied most of the cap check term by term, and broke whenever a term moved. Now only the sums are recomputed exactly.
Each reserve has a lower bound, and two physical statements stand behind them all: with every farm's true week, absent farms' too, the
fallback allowance fits each day, and the awards fit the mean. A wrong term that the bounds miss still fails there, if it matters.

| question | options | chosen |
|---|---|---|
| What is the room for an increment? | The owner's own readings, recorded; or the true draw, from the traces and the batteries' steps | The true draw. It needs no seam in the owner, and shows a bad reading that the owner believed. The price is a tolerance of five deviations of the noise: 6% of the draw with meters, and 7.5% of the cap with the live sum, less the guard. Smaller errors are left to the schedules, whose meters are exact to 0.2%. |
| The live sum's noise | Recompute it; or take the keepers' shares off their answers, and test what is left | Test what is left: equal within a group, bounded, and with at least half the stated deviation over an epoch. That would catch a generator that both copies got wrong. |
| A farm's grant | Record it; or bound it from the signals heard | Bound it, and compare the battery's power. A recorded grant is the checked code's own word. |
| Batteries that obey late | Record commands as well; or leave those steps unjudged | Unjudged, and said so. The cap and the increments are still judged. |

The schedules used to feed the owner a made-up draw, and looked only at which level a farm held. They now close the loop: real control steps move
hungry batteries, and the true draw must stay within 1% of the cap at every sample, but for 60 s after a rise in load. With a lying farm and no meter
the guard is used up, so four deviations of the noise are allowed too.

## Bugs found

| bug | found by | cause |
|---|---|---|
| A keeper answered one owner's tick from another owner's epoch. Two of them agree, so the owner could open a false total | 17 of the first 300 live schedules | Every owner numbered its epochs from 1. |
| The same room was granted twice, and farms kept both parts: grants for 1,490 kW under a cap of 1,100, held only by the awards | `verify`, 20 s into a sound run with no meter; then the schedules, with delayed signals | The owner dated an increment by its issue, and the farm by when it took it. So the owner counted it as shown, while the farm still added it as unshown. |

## Wrong guesses

- I first required that all increments in flight fit the room. The design lets the owner offer room again once an increment should have shown, and has the
  battery lose it. So the claim is in two parts: the owner's offers by its own response time, and each farm's grant by what the owner can have counted.
  My first bound on grants left out that loss, and 300 schedules passed with the second bug in them.
- My first prying owner asked for a smaller set before the real one. Keepers answered that, the owner took it for its own, and the checker blamed
  the increments. That was the test's fault, but it showed that the owner believed a total outside the farms' summed range. It no longer does.

## Older runs

A run's evidence and history follow the protocol of the release that made it, so a later checker called four promises broken in a sound run. Keeping
the old checker would have kept the old design. A run now states its format, and of an older one only the tables are judged.

The fleet's digest covers types that gain fields, so it no longer matched runs of 0.4.1, and runs before that had none. An older run's fleet is now confirmed by
recomputing the peak and the saving in its summary. Real runs of 2ad6c1b and ff40169 opened in `report` and `verify` that way.

## Operators' caps

The report knew only the fleet folder's caps. The audit log has each cap's start and end, but only in its words. Reading the store instead would miss a cap
that is added and cancelled within a round, and would not help older runs, so the words are parsed. A test with the real commands pins them.
