# A restore left a wrong price in place

Date: 2027-01-09. Area: store. Test: `tests/store/test_restored_prices.py`.

**How it showed.** The deployment guide's test found it, and was then changed to pass. On a tariff that follows a market, a price of 9 was loaded after the backup, and outlived the restore.

**Cause.** Later prices were kept wherever the backup had no *loaded* price.

**Fix.** They are kept only where the backup has no price at all: loaded, repeating or from a market. Making each tariff exactly the backup's was turned down. It would delete next week's confirmed prices and leave farms with none, which was an earlier bug.

**Test.** `tests/store/test_restored_prices.py`. The guide's test no longer loads that price before its backup.

**Cost.** A restore now drops sound prices too, if they were loaded over the backup's rates.
