# A damaged cache of compiled code crashed the controller at every start

Date: 2027-01-05. Area: farm. Test: `tests/farm/test_compiled_code.py`.

**How it showed.** With one empty file in numba's cache, as a power cut can leave, every start ended in `EOFError`. With a cold cache on a full disk, every start
ended in `OSError`.
Found by an independent review of 2ad6c1b.

**Cause.** numba's errors in loading and saving were raised into the control loop.

**Fix.** In the farm's program, a failure to load is a miss, and a failure to save is passed over. If the process that warms the cache dies, as damaged
machine code can make it, it is run once more, and overwrites the cache without reading it.

**Test.** `tests/farm/test_compiled_code.py`.

**Cost.** Such a start compiles, which takes minutes on a small computer.
