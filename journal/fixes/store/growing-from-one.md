# Growing from one replica

Date: 2027-01-05. Area: store. Test: `tests/protocol/test_growth.py`.

## The problem

The test that grows a lone replica to three failed once in two runs: rounds stopped for good. A replica's signer and its worker each take up a
new replica list by themselves. If the signer was first, it signed a round under the longer list, while the worker counted that one signature as a
majority of the old list, and sent the version. The next owner tried only the votes' lists, found no majority, and went back a version.
Farms take no part in a round whose base is older than their version (P4), and their one signature can't prove it to the owner (P7).

The first guess was that farms sit out while the last outcome is unsigned. They don't: a farm that is behind takes part in the check.

## Options

| option | |
|---|---|
| take a version back from a farm on one signature | not tried: one stolen key could name a false version |
| an owner ignores votes under a later list | not tried: it would wait on its worker at every change of list |
| try the list of the head's basis | not tried: a feeder's first version has no basis |
| **store the owner's list with the unsigned outcome, and try that too** | chosen. A thief could already store any old list in a vote, so it gains nothing. Signers and farms are unchanged |

## Checks

4 of the 16 orders in `tests/protocol/test_growth.py` failed before, and none after. On real replicas the window is short: 10 plain runs of the old
code passed. With the founder's worker held to the old list for 3.5 s, and the new replica's worker and signer started 5 s late, the old code
stopped in 2 runs of 2, and the new in 0 of 2. Without the late signer the old code passed 4 of 4.
