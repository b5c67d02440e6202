# An independent reader

Date: 2027-01-05. Area: farm.

**Problem.** The source is meant for someone who wasn't there, and those who wrote it can't judge that.

**Method.** A reader who had never seen the project was given only `src/`, and followed one update from a farm's meter to its battery:
reading, storing, training, merging, the secure sum, signing, saving, the live signal and the command. Every name, docstring or
comment that stopped or misled them was noted. It is one reader on one path: `lab/`, `admin/`, `etcd/` and `client/` were not read.

**Result.** The path could be followed from the source alone, but 121 things stopped the reader. Of those, 23 gave a wrong idea, and 3 were false.

| what stopped the reader | example |
|---|---|
| no way in, and words used long before they are defined | owner, firm and bold, outlook, keeper, card, fence, P1 to P8 |
| one word for two things | share (of the cap, of a secret), draw (kW, at random), level (of the signal, of a quantised value) |
| a name that suggests another step | `sign(outcome)` signs nothing; `Publisher` doesn't publish; `Summed` comes before the sum |
| a reason with no subject, or a fragment | "a sample, of what is known of lateness" |
| a false statement | `firm_span_kw` was "only for show", but the signal is steered by it; a file was named that had moved |

**What was done.** 97 were dealt with, with no change in behaviour. `lowmere/__init__.py` now gives the order of reading and the words
that are used throughout. Comments and docstrings were rewritten, and eight private names changed.

**What was not.** 17 are in `limits/`, and 7 in `learning/` and the planner, which were being rewritten; they were passed to that work.
Public names that mislead were explained where they are defined, and not renamed, since other changes to the same files were under way:
the three words above, `FarmApp.controller`, `Saved.kept` and `Saved.drawn`, `outlook` for `RoundInputs`, and four functions called `turn`.
No second reader has tried the new wording.

Afterwards the 17 findings in `limits/` were fixed, and `Saved.kept`, `Saved.drawn`, `FarmApp.controller` and `kept_list` were renamed. Other public names are explained, and stay.
