# Farms stay in their sections when a roster changes

Date: 2027-01-10. Area: cap-check. Test: `tests/limits/test_section_moves.py`.

**The problem.** Sections were a function of the roster alone. So adding, removing or moving one site could move one to seven other farms, and totals from before and after differed by just those. The head borrowed what it lacked, and a transformer that gained its eighth farm could leave its spur's last few to be summed higher up.

**Options.** Only the last was built. The others were worked out.

| option | why not, or why |
|---|---|
| Refuse such a change | The roster must be true |
| Give the last few no sum | They would never get a grant, and they still leave a sum alone when their neighbours form a section |
| Borrow eight, by the hash of their ids | Whenever the lender changes, the head's own few are the difference |
| Cut one fixed hierarchy, top down | It is safe over any number of changes. But one farm at the head costs a spur of any size its sum |
| **The roster keeps where farms are** | Chosen. A section's farms part only into groups of eight or more, and within that they move to where a new roster would have them. It costs a stored field, and sections then depend on the order of changes |

Only installed farms that have joined count towards the eight, since no other is in a sum. So a co-op that is still being set up has the same sections as before.

**Measured** on 300 random trees of 8 to 400 farms and up to 30 branches, with 40 random changes each.

| | before | now |
|---|---|---|
| Changes that part one to seven other farms from their section, of 12,000 | 1,114 | 0 |
| Trees in which the first and last rosters do, of 300 | 207 | 158 |
| Summed branches at the end | 2,618 | 2,547 |
| Farms that are not where a new roster would have them | 0 | 2.8% |

The slowest of 60 changes to a feeder of 10,000 farms and 2,000 branches took 0.2 s of one core, on a busy machine.

**Still open.** The second row: moves of eight and of nine can add up to a move of one. Those totals also differ by the sites that came and went, and how much they show was not studied. And whatever the rule, a section's old total less the sites that left is that of the rest, even if they are seven.

**A replaced test.** `test_a_new_site_moves_no_other_farm_between_sections_alone` was `still_open`. It has the same rosters, now passes the second through the rule that stores it, and asks that no farm moves.
