# A shorter manual

Date: 2027-01-08. Area: live-loop.

## The problem

The manual had 70,000 words in 52 pages in one folder. Each fix had added a sentence, and each attempt to shorten it had dropped the words that made a sentence readable.
Figures were spread over nine pages, and had drifted: the changelog said that a farm sums 268 values and the manual 364, and the cap check's page still called the import cap the only constraint.

## Options

| option | verdict |
|---|---|
| Tighten each sentence again | Not tried again. That is how the riddles came about |
| Drop the promises' column "a client sees it broken if" | Rejected. It says how strict each promise is. The promises are word for word as they were, less the column of sources, and are a sixth of the manual |
| Commit the generated references | Rejected. Every change of a help text would need a second file. The cost is that a checkout shows only their sources until `make docs` |
| Write each page afresh for one reader and one task, and leave internal rules to the code | Chosen |

The equations of the signal, the grant, the reserve and the fallback, and the signers' rules, were already in their modules' docstrings, so the manual had been a second copy.
The wire messages and the metrics are now generated. The advice on each alarm is in `replica/page/alarms.md`, which the page and the alarm reference both read.
The argument for the range proofs is in `core/secagg/README.md`. The whole earlier text, with its corner cases, is at a6500b63.

Stored format 3 is what e920cc1a writes, format 2 is 69552c6b's, and format 1 is ff40169's.

## Figures that left the manual

Each is one run, as the earlier pages gave it.

| 269 homes, two meters | of the optimum | learned `pace` |
|---|---|---|
| `frozen` | 0.936 | 0 |
| `default` | 0.938 | 0.60 |
| `default`, with 10% of farms lying | 0.938 | 0.53 |
| `default`, with 60% greedy | 0.936 | 0.08 |
| `equal-weights`, with 60% greedy | 0.935 | 0.99 |

- The homes with a cheap evening got 0.890 with the plain planner, 0.907 with the whole one, and 0.908 with learning. Batteries that answer in 40 s cost 30 homes 0.03.
- `benchmarks/signal 100`: the median farm used 322 B a tick and 17.7 KB a round, or 108 MB in 30 days (126 over IPv6). The mean farm used 117 MB.
- `benchmarks/privacy`, hourly sums: a middling target gave 74%, 44% by luck, and 14% from day to day. A farm's own masked values and peaks each gave under 5%, its updates up to 7%, and the summed plans up to 12%.
- The same, live sum: with late farms dropped instead of carried, the mean farm gave 37% and the largest 28%. On 200 farms over 14 days they gave 18% and 25%, against a meter's 15% and 4%.
  7% of the largest farm's steps were dated to a tick, against a meter's 16%.
