# Fixes: pages

Newest first. `scripts/journal.py index` writes this list.

- 2027-01-10: [A minor state took the headline from an overload](a-minor-state-in-the-headline.md)
- 2027-01-10: [A branch with no sum was green at twice its cap](a-small-branch-that-was-green.md)
- 2027-01-10: [Status overstated the reserve, and called noise export](a-stated-reserve-and-a-false-export.md)
- 2027-01-10: [The farmer's page put joining down to another release](joining-was-put-down-to-another-release.md)
- 2027-01-10: ["May be over" was said of an idle feeder](may-be-over-on-an-idle-feeder.md)
- 2027-01-10: [The neighbours' solar hid a small branch's overload](solar-next-door-hid-an-overload.md)
- 2027-01-10: [What the pages and the report said wrongly](what-the-pages-said-wrongly.md)
- 2027-01-09: [A click on "Set the cap" was lost](a-button-that-moved-under-a-click.md)
- 2027-01-09: [The cap's dialog gave one end in two time zones](a-cap-in-two-zones.md)
- 2027-01-09: [Logging out left the cookie good](a-cookie-that-outlived-its-logout.md)
- 2027-01-09: [A corrected price never reached the statement](a-corrected-price-and-the-statement.md)
- 2027-01-09: [A double click cancelled two emergency caps](a-double-click-that-cancelled-two-caps.md)
- 2027-01-09: [A cap above one in force was said to hold](a-higher-cap-said-to-hold.md)
- 2027-01-09: [The farmer's page showed a library's error](a-page-that-showed-a-raw-error.md)
- 2027-01-09: [The farmer's page was cut off after a tenth of a second](a-page-that-was-cut-off.md)
- 2027-01-09: [A year's range was only the run's worst and best day](a-range-that-was-none.md)
- 2027-01-09: [The page blamed a limit just after keep full was pressed](a-reason-from-before-the-switch.md)
- 2027-01-09: [The farmer's page replaced a chosen time when it refreshed](a-refresh-that-undid-a-choice.md)
- 2027-01-09: [A refusal under a new cap was put down to the earlier one](a-refusal-put-down-to-an-earlier-cap.md)
- 2027-01-09: [A run was scored on another fleet](a-run-on-another-fleet.md)
- 2027-01-09: [A full disk gave tracebacks, and spoilt a study's folder](a-study-on-a-full-disk.md)
- 2027-01-09: [After a rollback, `status` showed the old disk's round in progress](an-old-disks-round-in-progress.md)
- 2027-01-09: [A run's checks missed an operator's cap on a branch](an-operators-branch-cap-in-a-run.md)
- 2027-01-09: [A power cut after `farm page` ruined farm.toml](farm-toml-in-a-power-cut.md)
- 2027-01-09: [The report listed faults that never struck, and left out some that did](faults-that-never-struck.md)
- 2027-01-09: [The report showed the same room as draw and as reserve](floors-shown-twice.md)
- 2027-01-09: [Some bad input to `lowmere.research` was no `UserError`](research-arguments.md)
- 2027-01-09: [The report counted no breach of a branch for the rivals](rivals-breaches-of-a-branch.md)
- 2027-01-09: [Going back to shadow mode hid the live statements and the off switch](statements-lost-in-shadow-mode.md)
- 2027-01-08: [The fleet's money, and why an hour is closed](the-fleets-money.md)
- 2027-01-06: [Nobody reserved for a late routine during an upgrade](a-late-routine-in-an-upgrade.md)
- 2027-01-06: [A level just under 1 was shown as 1.00](a-level-shown-as-1.md)
- 2027-01-06: [A meter's page said that its clock may be wrong](a-meter-with-the-wrong-date.md)
- 2027-01-06: [A pause did not stop an earlier order to go back](a-pause-after-going-back.md)
- 2027-01-06: [`status` said "left UNSIGNED" of a round that farms may have](an-unknown-round-called-unsigned.md)
- 2027-01-05: [A breach that only one meter shows](a-breach-that-one-meter-shows.md)
- 2027-01-05: [A fleet could put HTML in its report](html-in-a-currency.md)
- 2027-01-05: [Who is named, and who only raises an alarm](naming.md)
- 2027-01-05: [Rivals used batteries that Lowmere can't steer](rivals-and-uninstalled-batteries.md)
- 2027-01-05: [`status` went back, and lacked confirmed orders](status-is-current.md)
- 2027-01-05: [`why` failed on evidence from before the terms were stored](why-on-old-evidence.md)
- 2027-01-04: [The operator's page](operators-page.md)
