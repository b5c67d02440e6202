# A column that could be demand or import is asked about

Date: 2027-01-10. Area: inputs. Test: `tests/farm/test_import_gaps.py`, `tests/farm/test_import_languages.py`.

A supplier calls its import "Consumption", and an inverter's portal gives that name to all that the farm used. Three statistics tried to tell them apart by how the column moved with the sun. Small panels fooled them, so the sun counted twice. An hourly file with both flows in one row was refused for nothing.

Now the name decides, or the user does. Beside solar or export that has a figure, only "Demand" and "Load" are read as demand, and only a name with "import" or "grid" as import. Any other is refused until `--demand-column` or `--import-column` says which, and `--insist` does not answer the question. A consumption beside a column of import needs no option. That deleted `net_demand.py` and two checks. It costs one option for each such file.

"Demand" beside export and no solar used to be read as the import. It is now asked about too: if it is what it says, the farm's draw can't be worked out.

## Other languages

An independent check of Austrian network operators' files found that no option could name a date and a time of day in two columns, nor one of two columns with the same name. Every column option now takes a number too, and can be repeated. `--export-column` and `--header-row` state the last two things that were only guessed.

A time column that said "end" in German was read as the start, 15 minutes late. A list of words can't cover every language, so there are three steps:

1. The name, in about a dozen languages.
2. Another column that repeats this one a row later or earlier. That needs no language.
3. A file that runs from one step after midnight to midnight is refused until `--stamp` says.

A lone column with an unknown word for "end", in a file of broken days, is still read as the start. The command prints that it did so. Requiring `--stamp` for every unknown name would also have refused every "Timestamp" and "Datum".
