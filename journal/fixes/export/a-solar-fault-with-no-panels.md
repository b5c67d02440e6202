# Farms with no panels reported a solar fault

Date: 2027-01-09. Area: export. Test: `tests/farm/test_solar_limit.py`.

**How it showed.** An independent check of the fixes to export saw `many_farm_faults` from farms that were listed with an `export_kw` of 0.

**Cause.** Under an export cap every farm was sent a limit, which a driver with no solar refuses.

**Fix.** A farm that has no export connection and no limit in its driver is sent none.

**Test.** `test_a_farm_with_no_export_and_no_solar_limit_is_sent_none_and_reports_no_fault` in `tests/farm/test_solar_limit.py`.
