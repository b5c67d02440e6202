# Yesterday's saving was summed afresh in every round

Date: 2027-01-09. Area: live-loop. Test: `tests/protocol/test_savings.py`.

**How it showed.** Found by an independent check of the pages. One day's saving read -60, and then 35.

**Cause.** Every sum held the same figures under new noise. The mean of a day's 24 had a fifth of the noise that is meant to hide a farm.

**Fix.** The check asks for the saving only until one sum has held it. That figure is stored, and every later round of the day repeats it.
Letting each farm stop once it had been summed was turned down: a late farm's figure would then be summed alone.

**Test.** `test_yesterdays_saving_is_summed_once_so_it_has_one_figure_and_keeps_its_noise` in `tests/protocol/test_savings.py`.

**Cost.** Farms that miss the day's first sum are left out of that day's figure.
