# An OpenADR 3 resource with the client's own name capped every feeder

Date: 2027-01-09. Area: inputs. Test: `tests/openadr/test_version_3.py`.

**How it showed.** An independent check of the connectors gave a feeder's resource the `ven_name`.

**Cause.** That name was dropped from the targets, whatever their type.

**Fix.** A target's type decides whether it is a resource.

**Test.** `test_a_target_is_a_resource_by_its_type_or_by_naming_a_feeder` in `tests/openadr/test_version_3.py`.
