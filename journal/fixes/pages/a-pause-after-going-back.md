# A pause did not stop an earlier order to go back

Date: 2027-01-06. Area: pages. Test: `tests/coordinator/test_stored_versions.py`.

**How it showed.** An independent check of the coordinator suspected it from the code. After `go-back` and then `pause`, the answer was "Publishing is paused", and the next round published a version (ORD-1).

**Cause.** Going back works in a pause (ORD-3), and did so whichever order came first.

**Fix.** The first only had the pause's answer name the order, which left ORD-1 broken. Now the later order counts. A pause holds a standing order to go back, and its answer, `status` and the page say so.
The order is not cancelled, since that would keep the very policy that the operator had asked to be rid of: the next version is still the earlier policy, after `resume`.
A `go-back` that is given in a pause, or with `--pause`, acts as before.

**Test.** `test_a_pause_holds_an_order_to_go_back_that_has_yet_to_act_and_tells_of_it` in `tests/coordinator/test_stored_versions.py`. It replaces one that expected the version in the pause.

**Cost.** One more read for each feeder that is paused, and one more field at the end of the stored orders. An owner of an older release skips it, and goes back in the pause.
To go back and stay, use `go-back --pause`, and not `go-back` and then `pause`.
