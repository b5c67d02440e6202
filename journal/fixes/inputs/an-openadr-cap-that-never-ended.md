# A changed OpenADR event kept its old cap

Date: 2027-01-09. Area: inputs. Test: `tests/openadr/test_version_3.py`.

**How it showed.** An independent check of the connectors raised the import limit of an event that also had an export limit. Both import limits were then stored.

**Cause.** Any problem with an event kept all its earlier caps.

**Fix.** They stay only if none of its limits could be placed on a feeder. The alarm says when a part is kept.

**Test.** `test_a_changed_event_keeps_its_old_cap_only_if_its_new_limit_cannot_be_read` in `tests/openadr/test_version_3.py`.
