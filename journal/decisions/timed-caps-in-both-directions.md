# Timed caps on export and on single sites

Date: 2027-01-10. Area: export. Test: `tests/timed_caps/`.

**The problem.** Network operators state limits that go both ways, change with the time, and are often for one site. Only a feeder's or a branch's import could be lowered for a time. A fleet folder's `site_id` and `direction` were unknown columns.

**What is stored.** A cap gained a site, a direction and an optional schedule. A schedule is one cap, whose `cap_kw` is its lowest figure, so any code that overlooks the schedule is too strict and never too loose. One cap for each row was the other option: a profile of 288 rows would then need 288 cancellations. A replica of 0.6.0 would read a site's cap as the feeder's, so these are refused until every replica is upgraded.

**What farms are sent.** Spans for the coming week, in the round's inputs, which a farm already saves and is sent again on each connection. The rules themselves would be about 100 bytes a row in every round. After the week comes one span at the schedule's lowest figure, so a long outage loosens nothing. The new fields are left out of the check's digest, since farms of 0.6.0 drop them.

| a timed cap on a feeder's export | |
|---|---|
| Scale each farm's share with the cap, as for import | Not built. What nothing can limit comes off the cap first, and only the owner knows how much that is, so scaled shares could pass the cap |
| Deal shares for each slot in the hourly check | Not built. It needs a new outcome, and a cap that starts within the hour would still need another rule |
| No share meanwhile, and leases from the live loop | Chosen. Farms already did that under a cap that no round had dealt out. A farm with no signal exports nothing for that time |

**A branch's export** is split into limits for its farms. That needs no sum and no signal, and works for a branch of any size. Room that one farm leaves goes unused: where all had more sun than their parts, they used 97 to 98% of the cap.

**A site's import limit** binds as its connection does, at each sample, and as its share does in fallback, so the battery also discharges to get under it. The farm's range in the live sum and its flags go by its listing as before.

**What an independent test found.** Each has a test in `tests/timed_caps/`, unless another is named.

| fault | now |
|---|---|
| The page took a site's limit, an export cap or a schedule's lowest figure for the feeder's cap on import, and said "New cap not checked yet" for as long as it lasted | It names each kind. `tests/page/test_page.py` |
| The meters' checks scaled noise by the cap in force. Under a cap of 1 kW, sound meters were found to be 50 to 80 s late in four runs of four | They go by the usual cap. `tests/live_loop/test_sound_meters.py` |
| A file's column `site` or `type` was ignored with a warning, so one site's limit capped the whole feeder | Any unknown column is refused |
| A branch's export schedule was stored in each round once for every farm. With a figure for each quarter-hour, about 1,200 farms would have passed the store's 16 MB (worked out) | It is stored once, with each farm's part |
| No alarm came before a timed export cap that nothing could hold, and nothing showed a farm in shadow mode under its own limit | The round's alarms go by the lowest cap of the coming day, and such a farm reports the fault `limit` |
| A removed farm's limits, and a lifted export cap's, stayed listed though nothing held them | They are cancelled, and the operator is told |
| An OpenADR cap that began under a lower period of a schedule sent no farm to its share when that period ended | It does |
| An inverter had no limit if its controller stopped just before a cap began | Its fallback is the lowest of this quarter-hour and the next. The week's lowest would close the gap, but an inverter with no timer is always held at its fallback. That needs a third figure in the drivers, and is an open bug |

Twelve harsh seeds of whole nodes with `--timed` kept every promise. On the real programs, with one farm of 0.6.0 among ten, export stayed under caps of 400 and 0 kW through the owner's death. Two farms kept their own limits through a restart with no replica.
