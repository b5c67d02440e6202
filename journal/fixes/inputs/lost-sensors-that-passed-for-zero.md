# Lost sensors passed for 0 in meter files

Date: 2027-01-09. Area: inputs. Test: `tests/farm/test_import_gaps.py`.

**How it showed.** Five files were imported with wrong demand, and no message. Found by an independent check of the import.

| file | cause | fix |
|---|---|---|
| One of two solar sensors in Home Assistant is lost | The other was taken for its replacement | Each is judged alone, unless [one replaces the other](sound-meter-files-that-look-wrong.md). That also keeps the readings around a replaced meter |
| Solar or a battery is lost for some hours, between low figures | Any such gap was taken for a night | It is a gap if that time of day has a real flow on most of the 14 days around |
| Export begins late, and is then lost | The blanks before it counted as a meter's way to write 0 | They don't |
| `Consumption` is the import, beside solar | It was read as demand | A demand that vanishes in the sun is refused without `--insist` |

**Test.** `tests/farm/test_import_gaps.py`.

**Cost.** A very dull day, on which an inverter never wakes, is a gap. So is all the time after a sensor ends with no replacement, which a warning says.

**Still open.** An import that is called consumption can still pass if the panels seldom cover the load, so their output counts twice. It shows only where the sun changes from day to day by more than the load does. Otherwise the same figures fit a true demand. [The rates](sound-meter-files-that-look-wrong.md) are measured, and a test marked `still_open` shows it.
