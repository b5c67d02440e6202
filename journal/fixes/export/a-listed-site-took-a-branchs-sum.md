# Listing one site took a branch's sum away

Date: 2027-01-10. Area: export. Test: `tests/limits/test_section_moves.py`.

**How it showed.** An independent check of the operator's tools added one uninstalled site at the head of a feeder whose nine farms were on a branch. The branch was no longer measured, and `apply` did not say so.

**Cause.** The head had to have eight sites, installed or not, so it took in the branch's whole section.

**Fix.** A change of roster lends the head nothing while none of its sites is installed. That is stored in `kept_sections`, so that 0.7.0 works out the same tree. A change that does take a branch's sum away now warns of it.
