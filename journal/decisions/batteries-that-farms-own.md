# Batteries that farms own

Date: 2027-01-08. Area: drivers.

No real hardware was tried. The drivers met a real Home Assistant 2026.11.0, Mosquitto, and pymodbus servers laid out by pysunspec2.

## The problem

Only SunSpec model 704 and MQTT could be commanded, and almost no battery on sale takes either. Drivers for model 124, Modbus profiles and
Home Assistant had been written and set aside (6964fc6), before drivers had to prove their timers, set a reserve, or treat unstated solar as silent.

## What changed in the port

| question | options | chosen, and why |
|---|---|---|
| Model 124 shows no time left | Believe a timeout that reads back, as the old driver did; or let idle limits lapse once | The proof, which costs 3.5 s at the first command. A stand-in with a stuck timer reads back perfectly. `has_watchdog` is for firmware that reverts without showing it; `farm check` then tests by power |
| Limiting solar through model 123 | Use its timeout; or switch that off and hold the fallback | The fallback. The timeout lifts the limit, which is the unsafe way |
| Whose limit is in those registers? | Always write; or ask the installer | `curtail` is off by default: a network operator's fixed limit may be there |
| Home Assistant's solar fallback | Send it with each command; or a resting value in the automation | The resting value, since a restart forgets the last command. The watchdog refuses a command whose fallback is lower |
| Home Assistant on the controller's computer | Allow; or refuse | Refused without `has_watchdog`: one failure would end both |
| Settings in a profile | Write every 3 s; or read first | `is_setting` reads first, to spare flash |
| Victron's and SMA's reserve | Name a register; or none | None. A reserve that reads back and is not kept would switch off [the lease](discharge-as-a-lease.md) |

The makers' own lists were not at hand. Some addresses were compared with public integrations, and the rest are unconfirmed. The profiles' tests show
only that the files do what they say. Victron's and Huawei's timeouts are 60 s, twice what the fault model allows a late battery.

Installing Home Assistant for the tests took 118 s on two cores, once for each machine.

One test changed: the battery "without model 704" had model 124, which is now a way to command it. It has 713 instead, with the same assertions.
