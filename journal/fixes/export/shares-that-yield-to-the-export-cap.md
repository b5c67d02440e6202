# Export shares yield to the export cap

Date: 2027-01-09. Area: export. Test: `tests/live_loop/test_yielding_shares.py`.

The manual promised that a farm may always export its share, and that no one farm's fault takes export over its cap. Both can't hold when a farm exports beyond its share and ignores the signal, for only the others' export can then fall. Keeping one whole export connection out of the shares would do, but leaves none on a small cap, on every sunny day. Nor would any farm gain: such a share is just what shedding leaves it during the fault, so the fault's loss would become permanent. No share at all is safe from solar that is not listed.

So [the signal cuts under the shares](a-lower-export-cap-and-an-absent-farm.md) when ending every lease has not been enough. Sound farms lose some solar for another's fault, which stays open.

**Test.** `test_a_sound_farm_keeps_its_export_share_whatever_another_exports` in `tests/live_loop/test_yielding_shares.py`.
