# What a second run of respelt files found

Date: 2027-01-08. Area: inputs.

A new user hit six faults, none with a wrong result. After fixing them we wrote 20 sample files again in 1,040 ways, as people and
spreadsheets save them. The samples were rosters, branches, caps, tariffs for each farm, five layouts of meter file, three configs, and
the files of `fleet import`.

## Options in a mixed folder

`fleet import` advised `--demand-column` for one file, and then refused every other file for lacking that column.

| option | verdict |
|---|---|
| Tell the user to rename the column | It was in the manual, but the command's own advice still failed |
| Columns in sites.csv for each file's options | Not built: seven more columns to explain |
| Try with the options, and on any error without them | Not built: a misspelt option or a bad row would get another column read |
| Leave out only an option that the file contradicts, say so, and refuse one that fits no file | Chosen |

## Found by the respelt files

- **Two silent misreads.** nemreader takes any figure that it can't parse for a gap, so a NEM12 reading with a decimal comma vanished.
  And one row of `MAIN` among rows of `main` made a second tariff. The first is now read, and the second is refused.
- **Four ordinary forms were refused:** NEM12 with a line of spaces or spaces after commas, Home Assistant's download with a last comma,
  and a currency with its accent encoded in two ways.
- Making the samples showed that suggested shares ignored branches' caps, so the import refused its own suggestion.
- A wrong turn: the first NEM12 fix used the table's own number reader, which scans for a decimal mark as if all rows had one width.
  It refused three ordinary forms that had worked. The quick test missed that, because `1,5` needs no scan and `1,500` does.

Afterwards 659 gave the expected result, and 337 odd or broken files were refused. 28 differed after a change made on purpose, 7 echoed
a name as typed, and 9 printed the warning for an unknown column. No ordinary form was refused. Excel's serial dates are still refused,
and so is a row of totals in a roster or a tariff. Some refusals of a broken NEM12 file give only nemreader's own count of lines.

## Upgrading from 0.4.1

With two of three replicas upgraded, `replicas list --wait` ran out of time with either release's command, since the old replica runs no
rounds. With one upgraded, the old command failed on a value in a later format. The changelog now says both.

## Words that misled

- `status` called the roster's reserves "at most", though absent farms add to them. Its two figures for the guard differed by the losses.
- `why` showed a positive spare above a sentence that put the check over the cap. The stored total leaves out the guard where there is
  no allowance, and the audits rest on that total. So it stays, and a line under it gives the spare with the guard counted.
