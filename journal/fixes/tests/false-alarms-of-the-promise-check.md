# False alarms of the promise check

Date: 2027-01-09. Area: tests.

**How they showed.** In runs of 32 minutes on three and five replicas.

**A change that nobody had sent.** A replica stored a DELETE and was killed before it answered. aiohttp sent the request again by itself, and could not connect, so the record said "unsent". Then 1,099 later reads seemed wrong. The recording clients now send each request once. Lowmere's own commands don't use aiohttp.

**Rounds that seemed to have stopped.** A round counted as ended when a client first listed it. While the API was slow, nobody did so for 48 s, though farms heard every round. A round now ends at the first sight of it, by a client or a farm.

**A round that seemed to go back.** With most signers paused, `status` showed a round that was waiting for signatures. The API lists such a round only on request. `lowmere rounds` and the page ask for it, and the check now does too. At first that let an ended round go back to waiting, as an independent check found. Lists of rounds are now also held to the newest that any has shown as ended.
