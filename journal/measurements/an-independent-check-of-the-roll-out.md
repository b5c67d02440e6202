# An independent check of the roll-out

Date: 2027-01-08. Area: inputs.

Someone who wrote none of the code followed the manual with the real programs, on loopback, starting at 417098bf.
It found no lost data and no leak, and seven faults.

## What held

| tried | result |
|---|---|
| Upgrading co-ops made by ff40169 and fd7fd0a1 | The store, farms' disks, tokens, backups, fleets and runs opened, but for find 7. The release's documented driver, rule and Python names work |
| Tariffs | Right with an ENTSO-E stand-in (60, 30 and 15 minutes), a holiday's prices, a restore, and a farm that restarted with no link. The token was in no log or backup |
| The month's proof with meters, through two killed replicas, a cap set from the page in mid-interval, and a restore | 631.8 kW over 895 s, where the meters gave 633.2 over 900 s. The mean cap of 641.3 kW was right. An edited file failed |
| The same with no meter, a branch and a killed farm | The farms' 116 kW lay within the stated 99 to 251 |
| `fleet import` of five layouts over both clock changes | Every reading was exact. Across the autumn change, the report's saving, year and payback matched a separate calculation |
| The farmer's page, and keep full | Nothing without the password. Keep full outlasted a kill, and ended |
| An inverter with no reserve, and a gauge that stuck | The backup was kept |
| `farm check` on 15 faulty installations | 13 did not pass. The others are find 4 |

## Finds

| | promise | fault | now |
|---|---|---|---|
| 1 | MON-8 | Once one part of an OpenADR event was understood, the rest was dropped in silence, such as an export limit. One event got an opt-in and no cap | An unread part is an alarm |
| 2 | OPS-8 | Branches and export caps had no review: caps in watts, empty branches and columns under other names were taken. The review also ignored `init --branches` | Files and the API share the same doubts |
| 3 | the OpenADR page | Caps stayed, in silence, when the server dropped its last event | They stay, with an alarm |
| 4 | DEV-1 | A plain `farm check` passed a charge figure in a wrong unit. Only `--go-live` asked about the display | It asks at any terminal. A script's check still passes, and says `NOT TRIED` |
| 5 | the operator's page | 672 future caps pushed the draw and alarms off the screen | It shows three |
| 6 | TAR-4 | Farms on a tariff that was unset got only a notice | An alarm, unless the co-op has no tariff at all |
| 7 | the upgrade | Old rounds lost the field `stored_value` | It is back |

Finds 1, 3 and 7 were tried again after their fixes, and 2, 4 and 6 have tests. The fix of 5 was only read.

## Also seen

- `verify` exits with 5 for a run of fd7fd0a1 too. The changelog says so only of 0.4.1.
- In the manual's own trial, which has no meter, Lowmere saved 1,868 EUR, and safe fixed limits 2,083.
- Two suspicions were badly founded. OpenLEADR's server never sends a signal's own targets, so it could not show that they were ignored;
  XML written by hand shows that they are now read. And `P1W`, which it reads as no end, fails its schema anyway.

Not tried: a clock change on a running co-op, a cut-off of days, the proof after every disk is lost, and the built-in device drivers.
