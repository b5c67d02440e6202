# A report waits for no second study, and an import uses every core

Date: 2027-01-10. Area: inputs. Test: `tests/report/test_commands.py`, `tests/fleet/`.

**The report.** To say what meters would add, `report` studied a small fleet again before it wrote anything. For 60 farms that took 188 CPU-s, of which the report itself was 8. Valuing one meter as well as two doubled the wait.

| option | result |
|---|---|
| Estimate it from the optimum | Tried before: [from 38% low to 46% high](../fixes/live-loop/what-meters-would-add.md) |
| Write the report, and then study by default | The page comes early, but the command still takes minutes, and a script waits for it |
| Study only with `--value-meters`, after the page is written | Chosen. It also ends the limit of 100 farms for two weeks |

**`fleet import`** read each file in turn, and told of a bad tariff only afterwards. It now reads the tariff first, and the files in a pool of processes, one for each 2 MB of them. The fleet is the same, byte for byte. A year of quarter-hours with solar still takes about 0.5 CPU-s, on a busy machine: the rows are read in Python, by one reader for every layout. A second, columnar reader for plain files would be faster, and would be a second place for each rule.
