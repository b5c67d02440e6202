# The week that versions carry repeated hours over different farms

Date: 2027-01-10. Area: cap-check. Test: `tests/learning/test_forecaster.py`.

**Found by** an independent check of the known bugs. With a day's first version at 10:00 and the next at midnight over fewer farms, seven of that day's 16 blocks were published twice. After a `go-back` to a version with no forecaster, all seven days were.

**Cause.** A sum overwrote every block from the midnight before the last sum, and the last week was read from the active version.

**Fix.** The check's state holds the week and the interval of its last sum, and only later or unread blocks are written. A block that a sum's own interval cuts in two is left unread for the next. If the state is lost, the active version's whole day counts as published.

**Cost.** A new farm plans a cut block by the feeder's mean, for a day. After an upgrade or a lost state, one day's blocks stay a week old. Only plans use them.
