# One reader for every CSV file

Date: 2027-01-08. Area: inputs.

## The problem

Rosters, tariffs and caps had a strict reader, meter files a lenient one, and the trace driver a third. An independent check with 21 made-up files of kinds
that suppliers and spreadsheets really write failed all 21: nine were misread in silence, and the rest refused. A year of minutes took 607 MB to import.

## The rule

Find out from the whole file, once, what one cell can't tell: the header's line, the separator, the decimal mark, the order of day and month, and the step.
Refuse what is still open, and name the cell.

| question | chosen | lost, and why |
|---|---|---|
| bytes to text | one call that tries a byte order mark, UTF-8 and Windows-1252, in that order | A statistical detector: on a short roster it may pick another code page, and a farm's id would change |
| separator and header | the early line that has most of the wanted names | `csv.Sniffer` goes by the first lines, which a title spoils |
| `1,500` | the file's other numbers | The separator: people type points into files with semicolons |
| `03/04/2026` | the order that reads every date, or else as consecutive days | The order that puts dates closer together: it guesses on a list of caps |
| a change of step | 24 even gaps, or 4 at an end of the file. Rows between two steps are left out | Any run of 4: at random dropouts that would halve rows of kWh |
| a short running total | refused from 8 rises | Refusing every short file, as the triage proposed: a correction of two rows must load |
| a stuck meter | decided at import, where the step is known | Guessing the step from the stored quarter-hours, which believed a stuck hour beside a repeat |
| a price spike | needs `--insist` | A warning: twelve hours in cents loaded |

## Measured

All 21 cases pass. A year of minutes (16 MB) now peaks at 257 MB, of which 151 MB is the program before it reads a row; one run each. The text is held whole, and the rows as
five columns of doubles. A file of 62 MB took 465 MB, so the limit is 32 MB.

A wrong guess: the report said that aiohttp 3.12 would do. The new test of the lowest declared versions found that the API needs 3.14.
