# The saving sold sun that could not be exported

Date: 2027-01-09. Area: export. Test: `tests/report/test_every_cap.py`.

**How it showed.** An independent check of studies and reports found a payback of 14.8 years where bills gave 4.8. Earlier, a measured home had seemed worse off under an export cap.

**Cause.** Both bills left curtailment out, so stored sun cost its export price even where it would have been thrown away.

**Fix.** The real draw is billed. It is set against idle batteries that lose what the run curtailed, and all that batteries took beyond the cap's room. A fleet with no batteries so saves exactly nothing, which a perfect limiter as the baseline would not give. The part of the optimum still values all sun as sold, since the optimum does. The measured homes were not run again.

**Test.** `test_storing_sun_costs_its_export_price_only_if_it_could_have_been_exported` in `tests/report/test_every_cap.py`.
