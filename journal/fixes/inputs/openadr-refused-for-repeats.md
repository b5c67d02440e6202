# A repeating OpenADR event was refused for its repeats

Date: 2027-01-10. Area: inputs. Test: `tests/openadr/test_defaults_3.py`.

**Found by** an independent check of the code against the OpenADR texts. A day of 288 intervals with four payloads was kept, but not when it repeated for a week.

**Cause.** The limit of 2,000 was applied to all payloads together, after Lowmere's own expansion.

**Fix.** It applies to each signal as the event states it. Repeats have their own bound, of 20,000 in two days.
