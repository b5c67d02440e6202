# A hung farm was counted as holding its part of a branch's export cap

Date: 2027-01-10. Area: export. Test: `tests/schedules/whole/test_nested.py`.

**How it showed.** An independent check of the caps hung one farm's computer a minute before a cap was set. The branch exported 404 of 300 kW, and later rounds did not mend it. The other way round, a takeover just as a round opened left a branch with no export for that round.

**Cause.** An open connection stood for a farm that holds its part. And a round opened with the parts of that moment's connections, which no revision may raise.

**Fix.** Each message with parts is numbered, and the farm acknowledges it once it is on its disk. One that has not within 5 s comes off the cap, as does one that reports that it can't limit its solar. A round opens with the parts as if every farm answered, and a revision that is sent first lowers them. So the others get their room back when the farm returns. The owner raises `export_cap_unheld` with that revision, and not only at the next round.

Counting a farm only after its acknowledgement would need no deadline. But every change of a cap would then begin with no holders, and cut all solar for a round trip. That was not built.

**Cost.** For up to 8 s after a new cap, a hung farm's export is on top of the others' parts. A farm of 0.7.0 acknowledges nothing, so it comes off a lowered cap until the next round.
