# One client for commands and programs, and logins that are refused by default

Date: 2027-01-10. Area: pages. Test: tests/deployment/test_client.py

Programs had only raw HTTP, and would have had to rewrite failover, bound tokens, the check for revoked keys and the revision that keeps a late request from undoing a later one. Those lived in the commands.

`lowmere.operator.Client` now holds every call, and a command only parses and prints. The commands' object has no way to make a request of its own, so a call can't be written twice.

| where the answers' types come from | result |
|---|---|
| Plain dicts | No types, which was the point. |
| The API's own modules | Each imports aiohttp and numba: 3.4 CPU-s on a busy machine, against 0.11 s for the whole command line. |
| Generated from OpenAPI | A second set of classes, and a build step. |
| **`replica/answers/`, which the API imports too** | One definition. Those that need numpy are imported by the call that uses them. |

One answer stays a dict: the review after a theft. Its digest covers every field, and a type of an older release would drop one that the operator must see.
An answer's new field needs a default, since a replica of the last release does not send it.

## A network operator's login

A scope could have been a field on the role `operator`. An earlier release would ignore that field and give the login everything. As a role of its own, an earlier release can't read it at all, so it is stored only once every replica is upgraded.
A route refuses that role unless it is marked `for_networks`, and the one place that checks logins compares the path's feeder. A new route is thus closed until someone opens it. `tests/hostile/test_network_logins.py` asks every route, for its own feeder, another and a missing one.
Without a quorum, a known login is told the replicas' states before any route is asked. That leaves this role out too.

Caps don't record who set them, so such a login can cancel the co-op's own caps on its feeders. The network operator is the one whose limit it is.
