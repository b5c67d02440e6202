# The work that was set aside

Date: 2027-01-05. Area: inputs. Test: `tests/farm/test_link.py`.

6964fc6 holds a large set of changes on top of 2ad6c1b that CI refused, over one test that failed now and then. Its own commits were lost, so it is kept as one.
ff321eb put the tree back, since from then on only bugs were worked on.

**What it held.** Relays between farms and owners, and other work on speed and size. A tariff for each farm, prices from ENTSO-E, and caps by OpenADR. Drivers for
Home Assistant and Modbus profiles, and a check of a battery before it goes live. A learned forecast, a Python API for studies, and an import of meter files as a fleet.
A design event on present demand. Rolling upgrades, a site for the documents, and many renamings. None of that is in the tree.

**Its fixes.** Its journal, its table of bugs and its known issues were read for bugs that 2ad6c1b has too. Each has a row in [the table of bugs](../../../docs/bugs.md).

| bug | |
|---|---|
| breaches after a shock | mended with the other faults of [the inequality](../../../docs/cap-check.md) |
| a paused worker's simulated clock stopped | [brought over](../clocks/a-paused-workers-clock.md) |
| `farm status` gave the whole share under a temporary cap | fixed again |
| a farm's pauses between dials could add up to 340 s | not a bug here, so it has no row. It came from staggered dials, whose pauses could follow each other. Here a handshake that hangs is given up within 120 s, and is followed by one pause of at most 120 s, under the 300 s that `tests/farm/test_link.py` allows |
| `rounds` and `why` called an unsigned round published; `status` went back a version | fixed again |
| a test counted on a farm to stay with a thief | [replaced](../../measurements/replaced-tests.md) |

The others were in code that 2ad6c1b does not have.
