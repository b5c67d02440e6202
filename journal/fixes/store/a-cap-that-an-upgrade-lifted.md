# A temporary cap was lifted between the replicas' upgrade and the farms'

Date: 2027-01-09. Area: store. Test: `tests/protocol/test_overrides.py`.

**How it showed.** Found by an independent check of the upgrade. Nine farms of 0.5.0 held 180 kW of load to a cap of 120. Once the replica was upgraded, every battery idled, and `status` said that farms kept to their shares.

**Cause.** A round with no sum now marks a new cap as unchecked, and farms keep to their shares under it. Farms of 0.5.0 don't read that mark. Under an export cap they can't read the live signal either, which had held the cap.

**Fix.** An owner sends every such farm to its share, with each outcome. It knows them by their greeting, which has no keeper's nonce.
`status` counts them as in fallback, which a second check found missing at first.
Refusing them was turned down: they would hear no new cap. So was the earlier form of the signal, which has no shedding, and which upgraded farms can't read.

**Test.** `test_a_farm_of_the_last_release_keeps_to_its_share_until_it_is_upgraded` in `tests/protocol/test_overrides.py`, and the greeting's in `tests/coordinator/test_relay.py`.

**Cost.** Such a farm is in fallback until it is upgraded. It had no award anyway. Under an export cap it still drops its link at each signal, and connects again.
