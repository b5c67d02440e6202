# A takeover in mid-rise

Date: 2027-01-08. Area: live-loop.

**The problem.** A new owner can't see the last one's increments, so its ledger starts by assuming the worst. It assumed 1.0 times each battery's kW.
But a battery that is discharging can rise by 2.0, and the same ledger already counted its own increments up to that. A review noticed the difference.

**It was real.** Twenty batteries of 400 kW in all carry 750 kW of load under a cap of 1,000, and answer 28 s late. The headroom is 1.6 times their kW.
They turn to charging, and the owner changes 1 to 36 s later. The new owner shared out 0.6 again. In 4 of 16 cases the draw reached 115% of the cap.

| option | result |
|---|---|
| **Assume 2.0** | None of the 16 passes 101%. A new owner's first increment waits for one response time, unless the headroom is over twice the batteries' kW |
| Give no increment at all for that time | Not tried. It is as safe, and slower where the feeder can't be filled anyway |
| Inherit the last owner's ledger | Not tried. Nothing is stored for each signal |

## Two owners in a simulation

`verify` had stopped judging a replaced owner's increments from 3 simulated seconds after its successor's first. In one run, both had shared out the same room.

That one was the simulator's fault. An owner's lease is 3 real seconds, and the successor allows for 3 seconds on the feeder's clock. A deployment has one speed for both.
The simulation ran at 20 times, so the old owner could signal for a simulated minute, which no real one can.

| option | why, or why not |
|---|---|
| **Hold simulated time while a replaced owner's lease runs out** | It costs 3 s, and only when the old owner still claims its lease |
| End the lease by the simulated clock too | Every step would need a read from the store |
| Have the successor wait for 3 real seconds | At full speed that is many simulated minutes with no increment, after every start |

`verify` judges every increment again.
