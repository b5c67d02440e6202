# OpenADR 3, with no server of anyone else's to try it against

Date: 2027-01-08. Area: inputs.

[The first entry](openadr.md) chose 2.0b, since only it had a server that could be installed. Newer schemes use version 3, so it was added
behind the same poller and fence. Each version now only reads an event into limits, and one function makes caps of those.

| option | why not, or why |
|---|---|
| The `openadr3` client, 0.5.0 | Read, not tried. It blocks, brings five more packages, and takes targets only in the form of 3.1. What is hard, turning intervals into times, would still be ours |
| **Two requests on aiohttp, and `isodate` for lengths of time** | Chosen. msgspec reads no years or months, and the standard writes "for ever" as `P9999Y` |

Two traps were found by reading. A list comes in pages of 50, so an event that is deleted between two pages hides another, and a hidden event
counts as cancelled; a long list is therefore read twice. And a start of "now" can't be the time of the poll, since replicas remember nothing:
the cap would slide forward for ever. It is the event's time of creation.

Not done: a run against a real server. The reading of repeats and of special starts comes from other implementations' public notes, and not from the user guide.
