# Making the code smaller

Date: 2027-01-05. Area: cap-check.

**The aim was missed.** The tidying of the layout and the names was also to make the code 1,500 lines shorter, half of that in
`src/`, with nothing squeezed and no check dropped. It made it 590 lines shorter, 226 of them in `src/`. Lines here are lines of
Python that are not blank, comments or docstrings.

| | `src/` | `tests/` | `benchmarks/` | total |
|---|---|---|---|---|
| before (dbb1aec) | 28,142 | 18,968 | 3,066 | 50,176 |
| after the moves, the renames and the removal of five rules (7062939) | 28,379 | 19,047 | 3,088 | 50,514 |
| after the first pass (e9afa30) | 28,126 | 19,622 | 2,343 | 50,091 |
| with one battery controller (92072ef) | 28,079 | 19,698 | 2,308 | 50,085 |
| after the second pass (a020722) | **27,916** | 19,635 | 2,035 | **49,586** |
| the aim | 27,390 | | | 48,670 |

## The first pass

The new layout and the plainer names cost 338 lines, even with five rules gone: a longer name or path wraps more lines. From there,
[one runner and one client](../fixes/live-loop/one-runner-one-client.md), [one list of invariants](../fixes/inputs/one-list-of-invariants.md), one launcher and
[the merged repeats](../fixes/live-loop/phases-and-repeats.md) won back 423, net of splitting the two machines. Most of what `benchmarks/` lost moved to `tests/`.

## The second pass

| change | `src/` | total |
|---|---|---|
| Three benchmarks removed, whose questions are closed: [Flower's SecAgg+](flower.md), [a year's growth](long-life.md) and the model of a missing farm. e9afa30 has them | 0 | -263 |
| The generator of random faults moved to `tests/cluster/`, since no command uses it. That is a move, and no saving | -94 | 0 |
| Three fragments merged into the modules that they serve | -15 | -15 |
| Long lists of imports shortened | -42 | -42 |
| Assignments of several names, which had wrapped, written one to a line | -12 | -40 |
| `started_cluster`, for the store's tests | 0 | -24 |
| Small test files gathered by subject. The same 2,571 tests are collected | 0 | -115 |

## What saved nothing, or was not worth it

- **Dead code.** Vulture's findings were all false, but for two functions that only tests call. Hardly any default argument is never given.
  Test coverage was not measured.
- **Repeated text.** A clone detector found 77 pairs of five lines or more in 588 files, and 63 were alike only in shape, as message types
  are. Comparing the words of all functions found 20 similar pairs, nearly all of 3 to 9 lines. One is the checker's deliberate second implementation.
- **Merging larger modules** saves about 6 lines each: eight merges saved 49 in `src/`. Three were kept. The others made files of up to 300
  lines with two subjects.
- **Merging `grid/`'s three small modules into `site.py`** would save 111 lines of imports, 79 in `src/`. It would mix arrays, time and sites in one file.
- **Importing modules instead of names** saves up to 11 lines a file, but lost 15 in one, and `meter_messages.MeterRefused` reads worse. It was
  kept in two files.
- **Letting the formatter join every list that fits on a line** would save 71. That is squeezing.
- **Features.** The OpenAPI description and Home Assistant's discovery are the easiest to remove, at about 100 lines together. Both have been
  tried with outside tools and work, so they stay.

## The wrong guess

The aim assumed that merging very small modules would save 350 lines, and merging launchers, runners and checkers 1,000. But the repetition was
in the design, and the parts that differed had to stay. What is left is mostly behaviour, each piece with a test. Another 900 lines must come
from doing less, such as a cap check with fewer margins.
