# Signing in a process of its own

Date: 2027-01-05. Area: store.

**Problem.** Only a replica's first worker signed. An independent check stopped one replica of three and hung the worker of another:
0 of 10 rounds were published, where 10 of 10 had been before outcomes needed a majority's signatures. With a `signed.json` that could not
be written it was 0 of 8. `status` showed nothing of that replica, said "Rounds are running", and called the unsigned round published.

## Who signs

The options turned down were argued, and not built.

| option | why not |
|---|---|
| every worker signs | The default is one worker, and the check used that, so it would cure nothing there. Workers would also share `signed.json`, and a hung one that held its lock would stop the rest |
| the main process signs | A hung supervisor would then stop the signing, which it doesn't now, and nothing watches it |
| the main process kills a hung worker | A worker with 10,000 farms is busy for seconds at a time, and to kill it costs every farm a handshake |
| **a signer process, which the main process replaces if it hangs** | Chosen. It does little, so ten seconds of silence means that it hangs. The next starts only after the last has ended, so there is still one writer of `signed.json`. It costs one more Python process on each replica |

A replica that can't write `signed.json` still doesn't sign. To sign anyway would be like coming back with an old disk, which is meant to be safe, but it
would give up a second line of defence to ride out two faults among three replicas.

## How it shows

A signer could report on itself, but a report can say "well" while no vote gets stored. So the monitor compares each replica's stored vote with each feeder's
digest. A vote that is missing gets two seconds to arrive, once; no clock is compared, and `lowmere status replica.toml` needs no history. A refusal counts as a vote,
since a replica that has just been added rightly refuses one round.

`tests/deployment/test_signers.py` has both of the check's cases, and a hung signer.
