# A Python interface for studies

Date: 2027-01-08. Area: live-loop.

**Problem.** To try a rule, a researcher had to build a package with an entry point. A model could not be replaced at all.

| how a model reaches the farms | verdict |
|---|---|
| A global, set in a fresh process before the imports, as in [the work that was set aside](../inputs/the-work-that-was-set-aside.md) | It rests on the order of imports, and refuses a lambda or a notebook's class |
| An argument of the study, which the forked farms inherit; each takes a deep copy | Chosen. Nothing is pickled, and nothing outlasts the study |

The price is that a model has the six parameters that the wire allows, whatever it means by them. `compare` runs its studies one after another, for the same reason, so small fleets leave cores idle.
`lowmere compare` still runs named rules side by side.

Tables are pandas frames, in an extra of their own, so that neither a farm nor `lowmere study` needs pandas.
