# An OpenADR limit at the usual cap was lost if that cap was raised

Date: 2027-01-09. Area: inputs. Test: `tests/openadr/test_events.py`.

**How it showed.** Found by an independent check of the connectors. A server asked for 1,500 kW, the feeder's own cap, and got an opt-in. It went away, the operator raised the cap to 2,000 kW, and that was in force within the event's hour.

**Cause.** Only limits under the usual cap were stored. The next poll would have stored this one, but none came.

**Fix.** Every limit that is a power is stored. One that lowers nothing sends no farm to its share, and `caps list` leaves it out until the usual cap is over it. A fraction of 1, or level 0, still means no limit.

**Test.** `tests/openadr/test_events.py` and `tests/hostile/test_odd_requests.py`. Five older cases expected such a limit to be dropped, and now expect it stored.
