# A fast clock's readings kept the true ones out

Date: 2027-01-10. Area: clocks. Test: `tests/coordinator/test_standing_records.py`.

**How it showed.** In an independent check of the history and the proof, a fast clock filed 300 kW under 12:00, and was set right. The true 1,800 kW was then signed as 300 kW and `possibly`.

**Cause.** Misdated readings made way only if their own bounds were wide. With no farm to show the error, the doubt was in another field. A short stretch of them never made way.

**Fix.** Both doubts count. And when the clock goes back, the present quarter-hour's doubtful readings go, however few they are.

**Cost.** If neither clock was vouched for, the owner's alarms go by the later readings.
