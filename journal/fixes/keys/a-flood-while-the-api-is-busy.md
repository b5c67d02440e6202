# A flood took more memory when the API was busy

Date: 2027-01-05. Area: keys. Test: `tests/hostile/test_anonymous_reads.py`.

**How it showed.** On a busy machine, `test_a_flood_of_the_api…[headers]` saw the API grow by 161 MiB, where 150 is allowed. The limiter alone,
under the same flood, grew by 85 to 206 MiB in four runs, and by 273 to 395 in four in which it was paused for up to 0.3 s at a time.
Who found it was not recorded.

**Cause.** Strangers share a budget of 8 MiB, and an evicted one's bytes leave it at once. But they are freed only in a later turn of the event loop.
The kernel lets a socket's buffer grow to many MiB, and in one turn the loop empties them all. Evicted connections held up to 160 MiB.

**Fix.** A connection's receive buffer is held at 64 KiB until it shows a login, so all strangers together bring about one budget a turn.
The same floods then took 30 to 41 MiB, and 64 to 69 with the pauses, in three runs each. The test of the floods is unchanged.

**Test.** `tests/hostile/test_anonymous_reads.py`.

**Cost.** Before Linux 5.14 the buffer can't be let go again, so a restore's upload is held to about 64 KiB a round trip.
On a later kernel, 400 MiB after a login took 0.3 to 0.6 s on loopback, against 0.3 to 0.5 s before.
