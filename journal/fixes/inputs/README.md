# Fixes: inputs

Newest first. `scripts/journal.py index` writes this list.

- 2027-01-10: [A cap from now was said to have begun earlier](a-cap-from-now-was-backdated.md)
- 2027-01-10: [A huge limit made a farm ignore every later cap](a-huge-limit-deafened-a-farm.md)
- 2027-01-10: [A limit on a farm with no keys was listed as held](a-limit-held-by-nobody.md)
- 2027-01-10: [`farms add` gave a battery no wear](added-battery-had-no-wear.md)
- 2027-01-10: [`apply` refused a folder with no `branches.csv`, or without some columns](apply-without-a-column.md)
- 2027-01-10: [One call turns a table's bytes into text](bytes-into-text.md)
- 2027-01-10: [`caps cancel` lifted another farm's cap](cancel-lifted-another-cap.md)
- 2027-01-10: [Empty arguments of the Python client meant everything](client-and-empty-arguments.md)
- 2027-01-10: [The Python client crashed on values from numpy and pandas](client-and-numpy.md)
- 2027-01-10: [A column that could be demand or import is asked about](demand-or-import-is-asked.md)
- 2027-01-10: [One feeder's ended rows refused every feeder's caps](ended-rows-of-one-feeder.md)
- 2027-01-10: [Applying a fresh export ended a colleague's wait for lower shares](export-ends-a-wait.md)
- 2027-01-10: [Applying a fresh export moved farms between sections](fresh-export-changed-sections.md)
- 2027-01-10: [The deployment guide left the co-op on UTC](guide-left-utc.md)
- 2027-01-10: [Holidays did not survive a spreadsheet](holidays-from-a-spreadsheet.md)
- 2027-01-10: [`fleet import` dropped `demand_price`](import-dropped-demand-price.md)
- 2027-01-10: [`caps load` dropped a last row as a total](last-cap-taken-for-a-total.md)
- 2027-01-10: [Meters were valued at a loss on a run of one day](meters-valued-on-one-day.md)
- 2027-01-10: [Months that a spreadsheet made into a date capped the wrong season](months-made-into-a-date.md)
- 2027-01-10: [A cancelled OpenADR event began at once](openadr-cancelled-event-began.md)
- 2027-01-10: [An OpenADR limit of the default length vanished](openadr-length-of-zero.md)
- 2027-01-10: [A programme's units were never read](openadr-programme-units.md)
- 2027-01-10: [A programme that got no answer held up every OpenADR event](openadr-programme-with-no-answer.md)
- 2027-01-10: [A repeating OpenADR event was refused for its repeats](openadr-refused-for-repeats.md)
- 2027-01-10: [OpenADR 3 servers that list every event, and requests that grew with the fleet](openadr-servers-that-list-everything.md)
- 2027-01-10: [An OpenADR 3.1 event lost most of its targets](openadr-targets-in-parts.md)
- 2027-01-10: [Prices in another currency or sign, and past prices that changed](prices-in-another-currency-or-sign.md)
- 2027-01-10: [A farm called `'=y` was exported as `=y`](quoted-formula-as-an-id.md)
- 2027-01-10: [Totals that catch up after a gap](totals-that-catch-up.md)
- 2027-01-09: [Home Assistant's total for a day was taken for an hour's](a-days-total-in-an-hours-column.md)
- 2027-01-09: [`--demand-column`, given for one file, dropped the others' solar](a-demand-column-that-dropped-solar.md)
- 2027-01-09: [A gap in one column was imported as 0](a-gap-in-one-column.md)
- 2027-01-09: [A greeting that was cut short left a farm without the cap](a-greeting-that-was-cut-short.md)
- 2027-01-09: [An abandoned `tariff load` undid a later `tariff unload`](a-late-load-after-an-unload.md)
- 2027-01-09: [A gap in meter files made a trial report an overload that never was](a-line-across-a-long-gap.md)
- 2027-01-09: [A market's placeholder zeros were stored for good](a-markets-placeholder-zeros.md)
- 2027-01-09: [An OpenADR 3 resource with the client's own name capped every feeder](a-resource-with-the-vens-name.md)
- 2027-01-09: [A restart forgot a cap and prices that the farm had heard](a-restart-forgot-caps-and-prices.md)
- 2027-01-09: [A saving at guessed prices was never put right](a-saving-at-guessed-prices.md)
- 2027-01-09: [A saving stayed booked at prices that were unloaded](a-saving-at-prices-that-were-unloaded.md)
- 2027-01-09: [A time column's name was not heeded](a-time-column-in-gmt.md)
- 2027-01-09: [A running total of a few rows was imported as demand](a-total-of-a-few-rows.md)
- 2027-01-09: [`fleet import --timezone` read prices and caps as UTC](a-trials-prices-in-the-wrong-zone.md)
- 2027-01-09: [An OpenADR event that ended in mid-quarter lost its cap](an-event-that-ended-in-mid-quarter.md)
- 2027-01-09: [A changed OpenADR event kept its old cap](an-openadr-cap-that-never-ended.md)
- 2027-01-09: [An OpenADR 3 event that was changed to start now set no cap](an-openadr-event-changed-to-now.md)
- 2027-01-09: [An OpenADR 3 event for an area, or for two clients, capped nothing](an-openadr-event-for-an-area.md)
- 2027-01-09: [An OpenADR cap went to the wrong feeder](an-openadr-id-read-as-a-number.md)
- 2027-01-09: [An OpenADR cap was stored for the wrong hour](an-openadr-interval-with-its-own-start.md)
- 2027-01-09: [An OpenADR limit at the usual cap was lost if that cap was raised](an-openadr-limit-over-the-usual-cap.md)
- 2027-01-09: [An OpenADR 3 cap for a month ended up to three days early](an-openadr-month-that-ended-early.md)
- 2027-01-09: [Going back to shadow mode erased a live record](back-to-shadow-mode.md)
- 2027-01-09: [A battery's columns, and a row's end, were passed over](columns-that-showed-a-misread.md)
- 2027-01-09: [Catching up brought deleted prices back](deleted-prices-that-came-back.md)
- 2027-01-09: [A name that began with `=` was written as a formula](formulas-in-a-fleets-tables.md)
- 2027-01-09: [Half of a market's answer was stored as prices](half-a-markets-answer.md)
- 2027-01-09: [A load and an unload at once left half a tariff](half-an-unloaded-tariff.md)
- 2027-01-09: [Prices for two dates a month apart were loaded on two other days](holidays-that-were-read-as-consecutive-days.md)
- 2027-01-09: [A column of import that was given as demand counted the sun twice](import-given-as-demand.md)
- 2027-01-09: [Lost sensors passed for 0 in meter files](lost-sensors-that-passed-for-zero.md)
- 2027-01-09: [New rates on a day-ahead tariff rewrote the last day's saving](new-rates-that-rewrote-a-saving.md)
- 2027-01-09: [With no prices, the backup was not refilled](no-prices-no-backup.md)
- 2027-01-09: [Old and thin rows of the proof said `no`](old-and-thin-rows-of-the-proof.md)
- 2027-01-09: [Two kinds of sound OpenADR envelope were dropped whole](openadr-envelopes-dropped-whole.md)
- 2027-01-09: [Targeted OpenADR 3.1 events were never seen](openadr-events-listed-only-by-target.md)
- 2027-01-09: [Past OpenADR events stopped every poll](openadr-events-long-past.md)
- 2027-01-09: [Solar and export columns were dropped in silence](solar-columns-left-unread.md)
- 2027-01-09: [Two sound meter files looked like wrong ones](sound-meter-files-that-look-wrong.md)
- 2027-01-09: [Swapped price columns loaded when the market was negative](swapped-columns-with-negative-prices.md)
- 2027-01-09: [A cut-off farm traded on prices that had ended days ago](trading-on-prices-that-had-ended.md)
- 2027-01-09: [Of two prices for one hour, either was stored](two-prices-for-one-hour.md)
- 2027-01-08: [What a second run of respelt files found](what-a-second-run-of-variants-found.md)
- 2027-01-06: [A wrong tariff stayed in a farm's usual prices](a-corrected-tariff.md)
- 2027-01-06: [A stuck meter in an imported file passed for hourly rows](a-stuck-meter-that-passed-for-hourly-rows.md)
- 2027-01-06: [`tariff load` crashed on a time that has no date in UTC](a-time-with-no-date.md)
- 2027-01-06: [An hourly history was taken for a stuck meter](an-hourly-history-that-seemed-stuck.md)
- 2027-01-06: [A restore deleted prices that the backup never had](prices-that-a-restore-deleted.md)
- 2027-01-05: [A thief's prices stayed at a farm](a-thiefs-prices-at-a-farm.md)
- 2027-01-05: [`farm import` still stored a thousandth of the demand](a-thousandth-of-the-demand.md)
- 2027-01-05: [A running total with one gap was imported as demand](a-total-with-a-gap.md)
- 2027-01-05: [`farm import` stored wrong figures from five kinds of file](five-wrong-imports.md)
- 2027-01-05: [Inputs in a wrong unit, and a rerun in the same folder](implausible-inputs.md)
- 2027-01-05: [One list of invariants](one-list-of-invariants.md)
- 2027-01-05: [The work that was set aside](the-work-that-was-set-aside.md)
- 2027-01-05: [Running totals that were imported as demand](totals-that-were-imported.md)
- 2027-01-04: [Farms' health reports, and wrong tariffs](farm-health.md)
- 2027-01-04: [Synthetic fleets, and reading fleet folders](synthetic-fleet.md)
