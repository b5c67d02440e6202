# Status shows the feeders in trouble, and counts the rest

Date: 2027-01-10. Area: operations. Test: tests/deployment/test_status_of_many_feeders.py

`lowmere status` printed about nine lines for each feeder: 9,006 at 1,000. A fault that touches every feeder adds a line for each as well.

| option | why, or why not |
|---|---|
| One line for each feeder | It is still 1,000 lines. |
| A flag for the short form | The default would stay unreadable, and `--json` already has everything. |
| Every feeder in trouble | An outage puts them all in trouble, just when the page must be read quickly. |
| **Totals, the ten worst feeders, and ten alarms of each kind** | Chosen. The limit is for each kind, so that 1,000 alarms of one kind can't hide a single one of another. |

On a real replica with 1,000 feeders it now prints 5 lines, and 16 while all are paused. Ten feeders or fewer are shown in full, as before. The exit code still goes by all of them.
