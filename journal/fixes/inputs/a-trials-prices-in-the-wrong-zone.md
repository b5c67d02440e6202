# `fleet import --timezone` read prices and caps as UTC

Date: 2027-01-09. Area: inputs. Test: `tests/fleet/test_importer.py`.

**How it showed.** An independent check of the trial, in Auckland, found the 16:00 rate at 04:00.

**Cause.** Both files were copied as they were, and a fleet folder assumes UTC.

**Fix.** They are written with offsets, each row on its old line. A time with neither an offset nor `--timezone` is refused.

**Test.** `test_prices_and_caps_with_no_offset_are_in_the_given_zone_and_are_refused_without_one` in `tests/fleet/test_importer.py`.
