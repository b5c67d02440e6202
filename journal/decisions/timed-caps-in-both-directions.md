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
