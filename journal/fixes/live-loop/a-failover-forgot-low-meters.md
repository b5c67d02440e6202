# A failover forgot that the meters read low

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_handover.py`.

**How it showed.** Found by an independent review of the tests. After a failover the draw went from 742 to 1,392 kW of 900, and the alarm cleared.

**Cause.** A new owner took over only the means. Revoking any one meter also cleared the finding.

**Fix.** The stored record holds the gain, any hidden delay, each meter's fault and a refusal to vouch. An owner reads it before its first signal. A finding lasts until probes clear it, or every meter that it was about is revoked.

**Test.** `tests/live_loop/test_handover.py`.

**Cost.** One more read at a failover.
