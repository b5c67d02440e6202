# One call turns a table's bytes into text

Date: 2027-01-10. Area: inputs. Test: `tests/runtime/test_tables.py`.

UTF-16 with no byte-order mark was refused as "not plain text". Beautiful Soup's `UnicodeDammit` tries UTF-8 first, and such a file's zero bytes are valid UTF-8.

We tried two libraries on 4,087 small rosters and meter files, each limited to UTF-8, UTF-16 and Windows-1252:

| call | wrong or refused |
|---|---|
| charset-normalizer 3.5.3, with its defaults | 37 |
| the same, with no limit on "mess" | 9, all UTF-8 read as Windows-1252, such as `CÃºil` |
| chardet 7.9.0 | 0 |

So it is chardet, and Beautiful Soup is no longer a dependency of a farm. One miss is known: in a 30 MB file whose only accent was its very last byte, chardet said UTF-8. A byte that the chosen encoding lacks becomes U+FFFD, as it did before.

The same change reads every kind of space as a plain one, a spreadsheet's count of days as a time, and a start that is up to five seconds out as its quarter-hour. A row of totals is passed over in a series if it has no time. In a roster it must be last, have no other words, and add up, since a farm may be called Total.
