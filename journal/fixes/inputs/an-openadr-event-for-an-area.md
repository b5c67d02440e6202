# An OpenADR 3 event for an area, or for two clients, capped nothing

Date: 2027-01-09. Area: inputs. Test: `tests/openadr/test_version_3.py`.

**How it showed.** An independent check of the connectors sent both. Each raised an alarm.

**Cause.** Nearly every type of target was taken for a resource.

**Fix.** Another type counts as one only if it names a feeder.

**Test.** `test_a_target_is_a_resource_by_its_type_or_by_naming_a_feeder` in `tests/openadr/test_version_3.py`.

**What an independent check of the fix found.** Another client's event capped every feeder, and a misspelt place beside a known one went unnamed. Both raise the alarm again.
