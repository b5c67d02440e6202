# Four cluster tests that could fail by chance

Date: 2027-01-06. Area: tests.

**How it showed.** None had failed. They were found by reading the cluster tests for races, and each then failed when its bad order was forced.
In each the system was right, and the test was wrong. No limit, fault, workload or assertion has changed.

| test | cause | forced by | fix |
|---|---|---|---|
| `test_a_thief_at_a_replaced_replicas_address…` | It gave up its claim on the new replica's ports long before starting that replica. Another test could take them | listening on that port meanwhile: the replica never voted | It holds the claim to its end |
| `test_it_gets_prices_at_once_but_no_outcome` | `lowmere init` has rounds begin on the hour, and the test needs the first round to last | a clock on which the hour turned before the farm connected: it was no longer new | In an hour's last three minutes it waits for the next |
| `test_a_cap_acts_at_once_and_outlives_the_owner` | A new owner shows the cap before its first reading, and farms still hold the last owner's signal. So both waits could end while `status` said "NOT KNOWN" | killing the replica that took the readings, and posting none for 8 s | The first wait also asks for a reading, within the same 30 s |
| `test_etcd_is_restarted_and_dies_with_its_supervisor` | etcd could be reaped between seeing its entry in `/proc` and reading it | a pause between the two | It only reads, and a missing entry means that etcd has ended |

**Cost.** One run in twenty of the second test waits, for up to three minutes.
