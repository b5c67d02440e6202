# Closed connections kept their buffers

Date: 2027-01-05. Area: store. Test: `tests/coordinator/test_gateway.py`.

**How it showed.** A worker's memory [crept up with reconnects](../../measurements/long-life.md#the-worker-creeps-with-reconnects), and was never seen to level off.
It was already on record when an independent review of 2ad6c1b listed it as a bug.

**Cause.** With the collector off, every connection that a farm had dropped was left in a cycle, with its TLS buffer of 256 KiB: aiohttp's WebSocket keeps its last error,
whose traceback holds the WebSocket. Only a collection freed those, and Python starts one by the number of objects, not by their size. So it was no leak, but had no useful bound.

**Fix.** The gateway drops that traceback when the connection ends. Fifty such connections then left nothing at all for the collector.

**Test.** `tests/coordinator/test_gateway.py`. The year of rounds was not run again.

**Cost.** None.
