# Totals that catch up after a gap

Date: 2027-01-10. Area: inputs. Test: `tests/farm/test_import_catch_up.py`.

Many meter files are differences of a running total. While the total is not read, rows are missing, empty or 0, and then one row gets all the energy. Read as power, ten hours at 5 kW are a peak of 200 kW, which goes into the farm's declared peak and its suggested share. Only Home Assistant's empty cells were checked, and only above twice the file's highest figure.

| option | result |
|---|---|
| drop the row after every gap | loses a true peak after every idle night. Not built |
| spread the figure over its gap | stores a flat guess as a measurement. Not built |
| leave out a lone figure that is too high for its time of day by about what the gap usually holds | chosen. Its gap goes too, and a warning gives the time |

Each flow is judged by itself: demand, import, export, every array and every sensor. A file in which figures stand alone at even spaces has nothing to compare them with, and is refused.

## Trials

Synthetic fleets of 150 farms and 21 days, seed 3. Each column got gaps of 1, 2, 4, 12, 40 and 200 quarter-hours, shown as empty cells and as zeros.

The first version doubted true zeros. In sound files it left out 32 figures in 102 dairy imports, 358 in 99 spiky ones, and 125 in 122 exports. Two rules together brought all of those to 0: a zero is true while the opposite flow runs, and where other days are often idle too, only a record is doubted.



A figure that is missed is mostly one that the farm could have drawn anyway. The exception is an import with no export beside it, in hours that the sun usually covers: its zeros look true.
