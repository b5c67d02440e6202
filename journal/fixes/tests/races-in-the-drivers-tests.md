# Races in the drivers' tests

Date: 2027-01-09. Area: tests. Test: `tests/meter/test_wall_clock.py`.

**How it showed.** None had failed. They were found by reading the tests of farms, drivers and meters. In each the system was right.

| where | cause | fix |
|---|---|---|
| `test_a_command_that_is_delivered_late_ends_when_a_prompt_one_would` | It allowed 0.1 s between reading the time and sending, and had to see the battery run within 2 s | It asserts the battery's own end time, between the times before and after the command |
| `MqttFarm.silent` | A report that had begun could follow it, and pass for a live reading | Setting it waits for that report |
| `MqttFarm` after a broker's restart | It could report before it had subscribed again, and so miss what a test sent next | It reports only while it is subscribed |
| `until` in `tests/drivers/rig.py` | A look that began in time, and was slow, failed it | Only a look that begins after the deadline does |
| `tests/meter/test_wall_clock.py` | It takes 200 s or more, and may also wait out a quarter-hour, so on a busy machine pytest could end it at 1,200 s | That wait is on top of the timeout. Its own deadlines are unchanged |

`farm check`, and a farm's first commands in fallback, were simulated from start times throughout a quarter-hour, and did not depend on them.

**Cost.** None.
