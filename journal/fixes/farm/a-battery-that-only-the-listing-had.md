# A battery that only the listing had ran with no check

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_untried.py`.

**How it showed.** A farm with no battery passed `farm check`, and `farms change` then gave it one. The controller discharged it, though no sign or timeout had been tried. Found by an independent check of the farm.

**Cause.** The pass went by `farm.toml`, and the control loop by the listing.

**Fix.** A battery that `farm.toml` lacks is sent nothing, and is shown as a fault that names the next step. A pass for a battery of 0 kW no longer covers one with power.

**Test.** `tests/farm/test_untried.py`.

**Cost.** None.
