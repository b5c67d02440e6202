# Checking the Modbus profiles, and the charge's unit

Date: 2027-01-08. Area: drivers. Test: `tests/farm/test_check.py`.

## The profiles

Many addresses had been written from memory. Each was compared with public register lists. Only Victron's own list could be opened; for the others the
sources are open-source programs that run those devices. None was tried on hardware.

| profile | compared with | result |
|---|---|---|
| Victron | `attributes.csv` in victronenergy/dbus_modbustcp | All 13 addresses, types and scales agree. The list gives no signs |
| Huawei | the `huawei_solar` library's registers and modes; evcc for the meter's sign; ioBroker's `sun2000` for the battery's | All 11 agree. The library gives no unit for the two forced powers |
| SolarEdge | the `solaredge_modbus` library; evcc's hybrid template, for the signs and the order of words | All 14 agree, and so do the modes |
| SMA | several copies of SMA's parameter list, and programs that write 40149 and 40151 | All 7 agree. **Two were missing** |

SMA's timeout does nothing while 41193 is 2506, "keep the values". The profile left that to a comment. It now writes 2507, and a fallback of 0% in 41197.
The lists that show those two may be solar inverters', and a model that lacks one refuses every command, naming the address.
`farm check` tests every sign and scale, and the timeout, on the device itself.

## Can Victron and Huawei run live?

Victron's minute and Huawei's whole minutes were both confirmed.

| option | verdict |
|---|---|
| Within the fallback allowance alone | No. It keeps SIG-1, but the battery runs on for 60 s where FRM-3 promises 15. Nothing would back it off from the connection in that time, either |
| A second process as a watchdog | No. It dies with the computer |
| Through Home Assistant, on another computer | Yes, with no new code. Its watchdog stops the battery in time, and the device's minute is behind that. The refusal now says so |

## The charge's unit

A scripted `farm check` passed a charge in the wrong unit, since it skipped its one question. Timing the gauge would take 20 minutes for two steps of 1%, and still
not tell percent from kWh on a battery near 100 kWh. So a script must give `--percent`, from the battery's display, in place of `--yes`.
Two more cases could pass unseen, and are now `NOT CHECKED`: a charge under 10%, and, with nobody watching, so much sun that reversing every sign would read the same.
In `farm/test_check.py`, a scripted check with no figure passed, and now does not.
