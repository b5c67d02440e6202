# `--timezone`, given for one file, moved every ESB Networks file

Date: 2027-01-09. Area: live-loop. Test: `tests/fleet/test_importer.py`.

**How it showed.** An independent check of the trial gave `--timezone UTC` in summer, and those files moved by an hour.

**Cause.** The option came before the layout's own zone.

**Fix.** A zone with other offsets than Ireland's does not fit such a file.

**Test.** `test_a_zone_given_for_other_files_does_not_move_one_of_esb_networks` in `tests/fleet/test_importer.py`.
