# What the fixes since 2ad6c1b cost

Date: 2027-01-05. Area: tests.

## Saving

Shares of the optimum, by an outside scorer, in one study each on seed 0. The sum's noise moves a share by 0.01 or more. 3cbfb08 has the first repairs, and af2ec3d all of them.
The peaks and breaches are those of af2ec3d; at 900 farms, of 3cbfb08.

`quarter`, `summer` and `january` are businesses; `winter` and `autumn` are 269 measured homes, and `small` 30; `window`, `market` and `drift` are 200 synthetic dairy farms.
The other words name a stress, or feeder meters. "Alone" is planning within fixed shares, with no coordinator.

| case | 2ad6c1b | 3cbfb08 | af2ec3d | alone | peak, of the cap | breaches |
|---|---|---|---|---|---|---|
| quarter | 0.803 | 0.675 | 0.679 | 0.818 | 0.808 | 0 |
| quarter meter | 0.896 | 0.886 | 0.865 | 0.818 | 0.973 | 0 |
| winter | 0.566 | 0.322 | 0.333 | 0.953, breaching | 0.930 | 0 |
| winter meter | 0.934 | 0.855 | 0.818 | 0.953, breaching | 0.985 | 0 |
| autumn | 0.711 | 0.513 | 0.528 | 0.826, breaching | 0.900 | 0 |
| autumn meter | 0.925 | 0.900 | 0.881 | 0.826, breaching | 0.983 | 0 |
| window | 0.844 | 0.722 | 0.738 | 0.719, breaching | 0.885 | 0 |
| window meter | 0.929 | 0.912 | 0.896 | 0.719, breaching | 0.968 | 0 |
| market | 0.980 | 0.970 | 0.971 | 0.961 | 0.887 | 0 |
| market meter | 0.983 | 0.983 | 0.982 | 0.961 | 0.969 | 0 |
| drift | 0.963 | 0.871 | 0.886 | 0.866 | 0.881 | 0 |
| drift meter | 0.982 | 0.974 | 0.950 | 0.866 | 0.972 | 0 |
| summer | 0.852 | 0.742 | 0.742 | 0.771 | 0.798 | 0 |
| summer meter | 0.881 | 0.879 | 0.876 | 0.771 | 0.984 | 0 |
| january | 0.711 | 0.542 | 0.539 | 0.835, breaching | 0.900 | 0 |
| january meter | 0.868 | 0.807 | 0.812 | 0.835, breaching | 0.984 | 0 |
| small | 0.577 | 0.282 | 0.288 | 0.833, breaching | 0.900 | 0 |
| small meter | 0.907 | 0.863 | 0.854 | 0.833, breaching | 0.984 | 0 |
| window connections jump | 0.789 | 0.678 | 0.697 | 0.759, breaching | 0.884 | 0 |
| autumn jump | 0.544 | 0.229 | 0.243 | 0.919, breaching | 1.050 | 0 |
| window shock | 0.816 | 0.698 | 0.708 | 0.764, breaching | 0.909 | 0 |
| autumn shock | 0.568 | 0.369 | 0.376 | 0.763, breaching | 1.125 | 0 |
| autumn meter shock | 0.882 | 0.822 | 0.816 | 0.763, breaching | 0.985 | 0 |
| autumn bad_meter | 0.923 | 0.898 | 0.879 | 0.826, breaching | 0.985 | 0 |
| autumn subtle_meter | 0.925 | 0.900 | 0.880 | 0.826, breaching | 0.982 | 0 |
| window hostile | 0.843 | 0.714 | 0.735 | 0.719, breaching | 0.886 | 0 |
| market outage | 0.934 | 0.838 | 0.854 | 0.958 | 0.887 | 0 |
| market meter outage | 0.943 | 0.897 | 0.896 | 0.958 | 0.977 | 0 |
| window staged | 0.585 | 0.356 | 0.444 | 0.749 | 0.761 | 0 |
| window meter staged | 0.939 | 0.933 | 0.933 | 0.749 | 0.982 | 0 |
| window, 900 farms | 0.876 | 0.817 | not run | 0.695 | 0.956 | 0 |

A peak over the cap with no breach is load alone. At 3cbfb08, `window connections jump` published 90% of its rounds. That was [a jump reported twice](../fixes/cap-check/a-jump-reported-twice.md), and it now publishes 99%.

The later fixes won back a little with no meter, and cost most metered cases up to 0.037 more. That was not split among them; [the sale's worst day](../fixes/cap-check/a-sale-on-the-worst-day.md) is the likely cause.
Four metered cases cost more than the 0.05 that was the aim: `winter meter` 0.116, `autumn meter shock` 0.066, `january meter` 0.056 and `small meter` 0.054.

At 900 farms the cost is 0.059, where 0.05 was the aim. The [first form of the new inequality](../fixes/cap-check/what-is-known-adds-in-full.md) cost 0.025 there, but an independent check
breached it in six ways. [A cheaper form](../fixes/tests/a-cheaper-check.md) has since won a little back.

At e60ba22 the demo saved 771 EUR, where it had saved 784. On real programs with a steady, heavy load and two meters, a quarter-hour used 93.5% of the cap, where an outside check asks for 95%.
That was one run on an overloaded machine, with 309 kW of bold room. At af2ec3d it had 351 kW and used 96.0%, also in one run. 2ad6c1b had 446 kW and used 97.2%, with a longer set-up.

### After the fourth check's fixes

20 of the 30 cases were run again at 9a25291, on seed 0, and none breached. The rest were not, and nor were the later fixes to the signal's hold and to farms without readings.

| case | af2ec3d | 9a25291 | peak, of the cap | rounds published |
|---|---|---|---|---|
| autumn | 0.528 | 0.526 | 0.900 | 1.00 |
| autumn meter | 0.881 | 0.878 | 0.983 | 1.00 |
| window | 0.738 | 0.727 | 0.876 | 1.00 |
| window meter | 0.896 | 0.894 | 0.971 | 1.00 |
| market | 0.971 | 0.972 | 0.895 | 1.00 |
| market meter | 0.982 | 0.982 | 0.967 | 1.00 |
| drift | 0.886 | 0.887 | 0.880 | 1.00 |
| drift meter | 0.950 | 0.949 | 0.974 | 1.00 |
| small | 0.288 | 0.282 | 0.900 | 1.00 |
| small meter | 0.854 | 0.852 | 0.984 | 1.00 |
| window connections jump | 0.697 | 0.695 | 0.870 | 0.98 |
| autumn jump | 0.243 | 0.244 | 1.050 | 1.00 |
| window shock | 0.708 | 0.714 | 0.909 | 1.00 |
| autumn shock | 0.376 | 0.385 | 1.125 | 1.00 |
| autumn meter shock | 0.816 | 0.816 | 0.985 | 1.00 |
| window hostile | 0.735 | 0.725 | 0.885 | 0.86 |
| market outage | 0.854 | 0.860 | 0.885 | 1.00 |
| market meter outage | 0.896 | 0.891 | 0.965 | 1.00 |
| window staged | 0.444 | 0.453 | 0.762 | 1.00 |
| window meter staged | 0.933 | 0.934 | 0.981 | 1.00 |

### A new seed, before and after 0.4.0's sum

Seed 52, one run of each. All 30 cases were run at 240d7a6, and 25 of them at 108bcc0. None breached, and no farm was worse off. A peak over 1 is load alone.
2ad6c1b was not run on this seed, so it is not known why `window staged` earns so much less than on seed 0.

| case | 240d7a6 | its peak, of the cap | 108bcc0 | its peak |
|---|---|---|---|---|
| autumn | 0.525 | 0.900 | 0.529 | 0.900 |
| autumn bad_meter | 0.879 | 0.983 |  |  |
| autumn jump | 0.282 | 1.050 | 0.279 | 1.050 |
| autumn meter | 0.876 | 0.984 | 0.878 | 0.983 |
| autumn meter shock | 0.815 | 0.985 | 0.816 | 0.985 |
| autumn shock | 0.390 | 1.125 | 0.385 | 1.125 |
| autumn subtle_meter | 0.877 | 0.987 |  |  |
| drift | 0.900 | 0.906 | 0.912 | 0.912 |
| drift meter | 0.950 | 0.971 | 0.949 | 0.976 |
| january | 0.559 | 0.897 | 0.577 | 0.900 |
| january meter | 0.831 | 0.985 | 0.829 | 0.985 |
| market | 0.958 | 0.912 | 0.961 | 0.914 |
| market meter | 0.981 | 0.968 | 0.981 | 0.975 |
| market meter outage | 0.900 | 0.972 | 0.902 | 0.968 |
| market outage | 0.853 | 0.911 | 0.860 | 0.915 |
| quarter | 0.720 | 0.823 |  |  |
| quarter meter | 0.881 | 0.984 |  |  |
| small | 0.349 | 0.900 | 0.336 | 0.900 |
| small meter | 0.844 | 0.985 | 0.847 | 0.985 |
| summer | 0.756 | 0.800 | 0.763 | 0.800 |
| summer meter | 0.873 | 0.976 | 0.873 | 0.980 |
| window | 0.769 | 0.911 | 0.776 | 0.917 |
| window connections jump | 0.736 | 0.896 | 0.734 | 0.911 |
| window hostile | 0.766 | 0.899 | 0.770 | 0.915 |
| window meter | 0.909 | 0.967 | 0.910 | 0.969 |
| window meter staged | 0.934 | 0.954 | 0.935 | 0.951 |
| window shock | 0.746 | 0.902 | 0.753 | 0.915 |
| window staged | 0.110 | 0.840 | 0.139 | 0.840 |
| winter | 0.350 | 0.930 | 0.345 | 0.930 |
| winter meter | 0.814 | 0.984 |  |  |

Twelve cases were run on seed 0 at 1d00438, the last change to the check. None breached.

| case | share | against 2ad6c1b | peak, of the cap |
|---|---|---|---|
| autumn | 0.524 | -0.187 | 0.900 |
| autumn jump | 0.248 | -0.296 | 1.050 |
| autumn meter | 0.880 | -0.046 | 0.983 |
| autumn meter shock | 0.812 | -0.070 | 0.985 |
| autumn shock | 0.360 | -0.207 | 1.125 |
| market meter outage | 0.896 | -0.047 | 0.968 |
| market outage | 0.862 | -0.072 | 0.896 |
| small | 0.284 | -0.294 | 0.900 |
| small meter | 0.852 | -0.055 | 0.984 |
| window | 0.735 | -0.110 | 0.883 |
| window meter | 0.895 | -0.034 | 0.961 |
| window shock | 0.706 | -0.110 | 0.909 |

## 0.4.1

Seven of the 30 cases were run on seed 0 and on a new seed, 61, at a09c586. None breached. On seed 0, six are as they were at 1d00438, and one lost 0.003.
Later fixes to the check and the signal were not studied. Simulated farms are never in shadow mode, and don't start slowly, so those two costs don't show here. Speed was not measured again.

| case | share, seed 0 | share, seed 61 | highest peak, of the cap |
|---|---|---|---|
| small | 0.284 | 0.305 | 0.900 |
| small meter | 0.852 | 0.846 | 0.985 |
| window | 0.735 | 0.765 | 0.926 |
| window meter | 0.895 | 0.887 | 0.969 |
| window shock | 0.706 | 0.748 | 0.921 |
| market outage | 0.862 | 0.839 | 0.909 |
| market meter outage | 0.893 | 0.891 | 0.968 |

## Speed

`benchmarks/round 900 --rounds 8`, three runs of each in turn, on an idle machine of 32 cores.

| | turnaround p50, s | p99, s | coordinator CPU a farm, ms | farm CPU a round, ms |
|---|---|---|---|---|
| 2ad6c1b | 0.49 to 0.60 | 2.12, 2.14, 3.80 | 1.30 to 1.48 | 17.2 to 18.3 |
| 6e5c046 | 0.56 to 0.59 | 1.93, 2.05, 2.14 | 1.51 to 1.58 | 19.6 to 20.4 |

Again later, with the larger sum, and with no run to warm up. The first run of each is in a fresh checkout, with nothing compiled yet. The fixes after 0b4b854 were not timed.

| | turnaround p50, s | p99, s | coordinator CPU a farm, ms | farm CPU a round, ms |
|---|---|---|---|---|
| 2ad6c1b | 0.55, 0.54, 0.53 | 24.5, 2.57, 1.93 | 1.48, 1.40, 1.27 | 19.9, 17.9, 17.0 |
| 0b4b854 | 0.60, 0.60, 0.59 | 16.1, 1.50, 1.50 | 1.84, 1.78, 1.72 | 23.1, 20.1, 20.4 |

With 0.4.0's sum of 1,930 values, after one run of each to warm up, whose p99s were 27 and 19 s:

| | turnaround p50, s | p99, s | coordinator CPU a farm, ms | farm CPU a round, ms |
|---|---|---|---|---|
| 2ad6c1b | 0.55, 0.52, 0.48 | 2.51, 2.01, 1.90 | 1.36, 1.33, 1.24 | 18.0, 17.4, 16.4 |
| 03dc696 | 0.78, 0.69, 0.74 | 1.77, 1.51, 1.64 | 2.00, 1.65, 1.86 | 25.5, 22.5, 24.0 |

## Formats

[Upgrading](../../docs/replicas.md#from-2ad6c1b) says which changed, and what happens to older data and programs.
