# A farm that woke from a pause did not notice that its broker had hung up

Date: 2027-01-06. Area: drivers. Test: `tests/drivers/test_mqtt_reset.py`.

**How it showed.** A farm with an MQTT driver was frozen and continued. It logged a traceback from uvloop's `add_writer`, its battery took no command, and it was
7.6 s until all was well again. Found by an independent check.

**Cause.** The broker had reset the connection, which still held unread messages. On a socket's error uvloop calls its reader once, and stops watching it. That call took
one message, and never came to the error. So the client held a dead connection until a ping went unanswered, and its next write failed inside uvloop.
The feeder meter's MQTT source has the same client.

**Fix.** On a socket that has failed, the client reads on until it meets the error, as it would under asyncio's own loop. It then connects again after the usual second.
A write that was asked for just before that no longer watches the closed socket's number.

**Test.** `tests/drivers/test_mqtt_reset.py`, which gave the same traceback every time.

**Cost.** One `poll` for each message. The client now overrides one of aiomqtt's private methods, and uses three private attributes; the test fails if the override stops working.
