# A wrong tariff stayed in a farm's usual prices

Date: 2027-01-06. Area: inputs. Test: `tests/limits/test_fallback.py`.

**How it showed.** An independent check of the coordinator suspected it from the code. A farm heard a wrong tariff and then its correction. Once it was cut off, and its prices ran out, it planned by the wrong ones.

**Cause.** The fading mean took each interval's price once, when it was first heard.

**Fix.** A price is settled only once it is older than the day of past prices that a round carries. Until then the last one heard counts.

**Test.** `test_a_corrected_tariff_leaves_nothing_in_the_usual_prices` in `tests/limits/test_fallback.py`.

**Cost.** A farm adds up three days' prices for each outlook, where it added only the new ones.
