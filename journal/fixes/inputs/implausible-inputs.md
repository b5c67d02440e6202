# Inputs in a wrong unit, and a rerun in the same folder

Date: 2027-01-05. Area: inputs.

**Problem.** An independent first use of 5bbb930 made deliberate mistakes, and these were accepted in silence: a connection of
69000 kW, a cap of 900000 kW, `backup_kw` for `backup_kwh`, swapped prices, and a farm's meter in W declared as kW. Each removed a
protection. A rerun of `study` deleted the last run before it began, and kept that run's report.

## Refuse, with a way to insist

| option | why not |
|---|---|
| warn, and go on | a script or an installer reads no warnings, and the protection is gone all the same |
| ask at the terminal | the API and scripts have none |
| refuse outright | real figures can pass any bound: wear in yen, a feed-in tariff above the import price |
| **refuse unless `--insist`** | chosen. The cost is one more option on eleven commands |

**The bounds are ratios where they can be.** A wrong unit is out by 100 or 1,000, so a bound can sit far from real figures. On eight
outside fleets of dairy farms, homes and factories, of 8 to 269 sites, a battery's kW was at most 4.4 times the share, against a bound
of 200, and a stated connection at most 0.35 of the cap, against 10. None raised a doubt, nor did their variants with shocks and tight connections.

- The cap alone is no yardstick for a connection: 69,000 kW is only 1.5 times the guide's feeder of 45,000. So the farm's own size counts too.
- Nor is its share alone: a study may give one site a large new load, and a connection to match. So in a fleet folder its traces count.
- A cap is doubted only where, read as watts, it would still hold every share. A co-op that lists its first farm has a ratio of 900.
- My first rule on old prices refused any file that ended before now. An existing test, which corrects one price of the present hour,
  showed that this was wrong: farms train on the last day's prices. Now the file must be over a day old.

**Not caught:** a roster whose every figure is in W, if no share is over 20 kW; a mistake of ten times; an import price in the wrong
currency. The API knows no usual price, so in a currency such as yen each farm's wear must be insisted on.

## A farm's meter

A reading far above the farm's usual is believed after 15 s, since a farm may outgrow its share. Now one over ten times its connection
is never believed, and is a meter fault. Believing it and only raising the fault would have the battery discharge into the grid at
full power, to cover a load that is not there. The price: a farm that truly draws ten times its listed connection reports a fault
instead of its load, until the listing is put right.

## A rerun

Moving the old run aside at the start is simpler, but after Ctrl-C the folder that the user knows would hold nothing that `report`
can read. So the new run is written in `next/`, and the two change places at the end. A folder's manifest moves last, so the next
run can complete a swap that was interrupted. One earlier run is kept, which can double the folder's size.
