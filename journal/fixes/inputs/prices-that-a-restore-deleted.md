# A restore deleted prices that the backup never had

Date: 2027-01-06. Area: inputs. Test: `tests/store/test_restored_prices.py`.

**How it showed.** An independent check of the operator's tools loaded one local day's prices, took a backup, loaded the next day's, and restored. Part of the next day was gone: 4 quarter-hours at +01:00, and 72 at -06:00.

**Cause.** Prices are stored by UTC day, and the backup's last was put back whole, with its blanks.

**Fix.** The backup's prices are laid over the store's, as a loaded tariff's are.

**Test.** `test_later_prices_in_the_backups_last_utc_day_stay` in `tests/store/test_restored_prices.py`.
