# One meter with no sign lifted all curtailment

Date: 2027-01-09. Area: export. Test: `tests/live_loop/test_export_meters.py`.

**How it showed.** An independent check of the caps found it. With export held at 588 kW, one of two meters gave only the flow's size. Under a temporary import cap of 500 kW, export went to 1,100 of 600 kW, for good.

**Cause.** Curtailment leaves room under the import cap by the higher meter. Here more export read as more import.

**What failed.** Going by the import that both meters show is no answer. A reversed meter on a feeder that truly imports gives the same two readings, and curtailment would then overload it.

**Fix.** The two cases answer differently. When solar is released, a true import falls, and a true export grows. If both readings grow, the owner goes by the lower meter, for as long as cuts then hold the export under its cap.

**Cost.** Export passes its cap for the few signals that this takes, and again under a new owner. Beside a reversed meter, a rise in load on a feeder that is already over its import cap curtails for up to 50 s, once in an hour. An independent check of the fix saw that at every step in load, before a failed trial was remembered.

**Test.** The first two in `tests/live_loop/test_export_meters.py`.
