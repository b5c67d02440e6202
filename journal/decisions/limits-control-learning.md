# Limits, control and learning as three packages

Date: 2027-01-04. Area: cap-check.

**Problem.** `Pilot` stored readings, trained, bounded its draw and dispatched. `Merger` aggregated parameters and checked
the cap. `Policy` held learned and checked values side by side, and the sum was cut by offset in three files. A second
allowance, a learned claim or one shared control step would each have touched all of them.

**Choice.** `grid/` < `secagg/` < `limits/` < `control/` < `learning/` < `protocol/`, held by the import linter. The three
meet only in `protocol/local.py` on a farm and `protocol/merge.py` on the coordinator.

- The farm's claim on the cap is an input to `limits/`, since it will be learned. `limits/` clips it to the battery's kWh,
  in one function that both the check and dispatch call. The other option, computing it in `limits/`, would have
  put learning inside the safety code later. The cost: a model must not claim more at dispatch than it did at the check,
  and nothing enforces that yet. Today's claim can't, because it uses no parameters and only readings a day old.
- `SumLayout` names the sum's sections. The order of values did not change. `verify/` keeps its own offsets, as a second
  implementation.
- Arrays in `Allowances` and `SafetyLimits` stay float32 bytes. Holding arrays in memory would be tidier, but moves the
  roundings, and then identical results could not have been the proof.
- A rule is a `Strategy` and a `Proposer`. The congestion price stays with the proposer, because it follows the sum.

**Proof.** `python -m benchmarks.digests` runs six studies of 30 farms for 48 rounds, with faults. Before and after, on one
machine:

| fleet | rule | digest, both times |
|---|---|---|
| window | default | b427f0877b34947d |
| market | default | 615cc14b2967207c |
| drift | default | 868dcaf7cca1ef76 |
| window | price | a129814801865e63 |
| market | default-price | bd37586fc9071b7b |
| window | switching | e27203d17e5eaa57 |

Field names are hashed and stored, so `policy_sha256` and the golden formats did change. The digests leave that hash out.

**Older entries** in this journal keep the old words:

| then | now |
|---|---|
| envelope, replay | worst-case draw, `CheckVector` |
| ceiling | import limit; over a day, the operating envelope |
| anchor; need | baseline; claim |
| limit; relief | safety limits; required discharge |
| stress; lift | demand margin; time-shift margin |
| ladder, rung; aim; retreat | line search, candidate; search centre; the no-charging candidate |
| `weigh`, `learn`, `steer` | `weights`, `aggregate`, `propose` |
