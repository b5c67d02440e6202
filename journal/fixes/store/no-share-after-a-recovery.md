# A farm that restarts before it hears of a recovery has no share for a week (open)

Date: 2027-01-09. Area: store. Test: `tests/enrolment/test_greeting.py`.

**How it showed.** Found by an independent reading of the manual. A power cut that ends in `lowmere recover` does it. In fallback, such a farm's battery then carries its whole load (P4).

**Cause.** The store may have lost a change that gave the farm's share away, and a farm that has booted may have an old disk. So neither can vouch for the share.

**Why it stays.** A farm that only restarted and one that was [put back to an old disk](../farm/an-old-disk-with-nobody-to-ask.md) send the same greeting to the same store. P4 gives the first its share, and ENR-1 denies it to the second. These were argued, and not built:

| way | why not |
|---|---|
| Believe the disk | Two farms can then hold one share |
| Stamp the disk each minute, and believe a stamp from after the loss | In a power cut, farms and replicas stop together |
| Believe it once every listed farm has confirmed a share within the roster's | One dead farm blocks all the rest, and a farm that joined in the lost changes is on no list |

**Test.** `test_a_farm_keeps_its_share_through_a_power_cut_that_ends_in_a_recovery` in `tests/enrolment/test_greeting.py` is expected to fail.
