# Tests that were replaced with the operator's views and the stored format

Date: 2027-01-08. Area: tests. Test: `tests/protocol/test_formats.py`.

For an independent check. None had its load or its faults made easier.

| test | why it had to change | what stands in its place |
|---|---|---|
| `protocol/test_formats.py`: later fields are skipped; what is written only adds | Skipping unknown fields was the bug: an older replica dropped them | A type's bytes must equal its last released ones unless its format is higher, and every released stored layout must decode. Farms' messages are held to the format of `Hello` |
| `deployment/test_held_status.py` | The level and its hold are gone | `coordinator/test_draw_shown.py`, which keeps the case of held charging, on real records and not mocks |
| `enrolment/test_{greeting,listing,charging_hold}.py`: whether a farm charges | With no signal a farm has only its fallback allowance | `granted_kw` gives the battery the largest grant at every step, so "does not charge" now covers the award too. `roomy_world` states connections and a cap under which both are open |
| `enrolment/test_check_settings.py`: uninstalled load | It now counts at connections, not shares | The same steps, with those figures |
| `deployment/test_signal.py`: a withheld signal | There is no withdrawal: a grant lapses | Every farm's signal must lapse within the meter's silence and a signal's life, and replays must not revive it |
| the same file: an owner cut off from the store | Polls have replaced pongs as its sign of life | Any message counts. The owner keeps its farms for 30 s and not 20, so that a tick still falls due after its lease |
| `deployment/control_system.py` | One meter no longer steers | It posts as two |
| `page/test_page.py`: "Draw not measured" | Every feeder is measured | With no readings the verdict is "No live reading". With the farms' sum it is green |
| `page/test_terms.py` | The margin is now a plain sum | The same audit of every line |
| `deployment/test_guide.py`: a version moves the setpoint | Awards come with every outcome, so a pause no longer holds batteries down | The real setpoint must rise, fall under a cap, and rise again when it is lifted in a pause. It needs 40 kW and not 50, since the guard takes 250 of the 900 kW. The guide's substation step is followed for both meters |
| `enrolment/test_stolen_replica.py`: no signal is remembered | A feeder with no meter now has true signals | None that is remembered may be dated in the future, as the thief's is |
| `deployment/test_operating.py`: a time that comes twice | An exact repeat is now accepted | The repeat has another price |
