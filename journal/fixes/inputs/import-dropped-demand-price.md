# `fleet import` dropped `demand_price`

Date: 2027-01-10. Area: inputs. Test: `tests/fleet/test_importer.py`.

**Found by** an independent check of an engineer's work. Studies then billed no demand, with no warning.

**Cause.** The columns that were accepted and those that were kept were two lists.

**Fix.** They are one.
