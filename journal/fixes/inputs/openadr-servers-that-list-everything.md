# OpenADR 3 servers that list every event, and requests that grew with the fleet

Date: 2027-01-10. Area: inputs. Test: `tests/openadr/test_version_3.py`.

**How it showed.** An independent check read one server's source, which ignores `active=true`. With a daily event for each of 110 feeders, the client gave up at 5,000
events, on day 46. At 230 feeders the request that names all targets passed nginx's limit of 8 KB.

**Fix.** Ended events are dropped as the pages come, and only the rest are counted. Targets go in batches of about 2,000 bytes.

Two changes cut the requests of a poll, each by half on such a server:

- Pages overlap by one event. A list that shifts between two pages is then seen at once, so the second reading of the whole list is gone.
- A target whose events are listed unasked is not asked for.

**What remains.** A poll still reads all that the server lists, 49 events to a request. The standard has no filter by time that such a server heeds, and
no order is promised, so nothing can be skipped safely. The manual says to have old events deleted.
