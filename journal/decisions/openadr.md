# Caps by OpenADR: one poller, and no memory

Date: 2027-01-05. Area: inputs.

**The problem.** A network operator's cap reached Lowmere only if someone typed it. A ten-line bridge from OpenLEADR's client to the
caps API worked in a trial, but it was one process, it added a cap again after each restart, and nothing noticed when it stopped.

**Which OpenADR.** 2.0b, because OpenLEADR has a server that others wrote and that can be installed. For OpenADR 3 there are
clients, but no such server was found, so it could have been tested only against a stub of our own.

| option | why not, or why |
|---|---|
| A program of its own, with an operator's token | One more service to install and watch, with a token that can change anything. Several copies would need the same fence as below |
| The settings in the store, set by one command | The client's key would be in every backup, and a thief could point the cluster at another server in a way that `replicas confirm` doesn't show (P7) |
| OpenLEADR's own loop, in each replica | Read, not tried: it keeps events in memory, logs a failed poll and carries on, and ignores an event that vanishes from the list. Its server gives each change to one poll only, so a replica that died just then would lose it |
| **A table in `replica.toml`; one replica asks for the whole list at each poll, and stores the difference** | Chosen. "Once" needs no record of what was seen, and a restore mends itself |

These were weighed by reading, and only the last was built.

**The fence.** A replica reads the revision of `openadr/turn`, asks the server, and then writes that key if it is unchanged. Caps are
written only while that write is the latest. Taking the turn before asking was the first idea, but a replica that can't reach the
server would then keep fencing one that can.

**No list is not an empty list.** OpenLEADR's server answers with a bare `oadrResponse` when it has no events, as after a restart that
lost them. That removes no cap. Only a real list, or a cancellation, does. An error that comes in a list's envelope is a failure.

**Changes don't send farms to their shares for nothing.** A change is compared with the caps before it, interval by interval, so
extending a cap by an hour has no effect until that hour is near.
