# Every cell of a sheet is used, kept or refused

- **Problem.** Ordinary sheets gave wrong, signed answers with exit 0. A quotation mark swallowed rows, two patients were pooled, fields with a slash vanished, and some reads and checksums were passed over. Each was a guess that failed in silence.
- **Decision.** The reader drops nothing. Where it is in doubt it refuses, before any upload, and names the flag that settles it: `--ignore-column` or `--sample-by`. Lists of known words remain, but one that lacks a word now gives a refusal.
- **Status.** Current. It amends [the entry on columns](sheets.md). The options below were argued, and only the chosen ones were built.

## Quotation marks

| Option | Verdict |
|---|---|
| A strict mode of the `csv` crate | It has none. |
| No quoting in tab-separated text | ENA quotes nothing, but spreadsheets and R do. |
| No cell over several lines, as in 0.8.0 | It refuses the sheets of fetchngs, and notes. |
| **Parse with `csv-core`, and hold each cell against its text** | An open mark is refused. Two ditto marks make a well-formed cell, so a later line of a cell must also have fewer separators than a row. |

A count of separators alone would refuse the note `muddy, cold, wet` in a sheet of three columns. So a line is prose if a space follows each separator, the header has none, and no piece names reads.
A first version also refused any cell of two lines in the first column, since its last line always has a row's width. Now the line that opens the cell must have that too.

## Lanes

| Option | Verdict |
|---|---|
| List the columns that tell samples apart | No list has them all, and a miss pools two organisms in silence. |
| Allow no difference | It refuses every sheet with a `lane`, `run` or `md5` column. |
| Name samples by `replicate` where names collide | A later sheet with only the second replicate would be added to the first as a lane. |
| **List the words of columns that describe sequencing, files or notes** | A miss is a refusal. Only an empty cell says nothing, since `NA` is also a gene. |

Of 146 resaved forms of two sheets, 6 put a lane's name in another case or Unicode form, which made another sample. Those are now refused. 2 more add a full stop to it, which cannot be told from another name.

## Checksums of files that are not read again

The grid records a SHA-256, and no MD5. Refusing every MD5 there would stop a repeated command with ENA's report, and reading the URL again would double its download. So an import, or an upload that is kept, notes a hash of its stated checksums with its key.
The note is made when the upload opens, so that upload cannot be resumed with other checksums.
One gap remains: an MD5 beside a SHA-256 that matches the record is not compared.

## Private fields

A study's fields are in the ledger, which every token reads. An absolute path needs two parts, since `/mL` is a unit. A relative path cannot be told from `E.coli/S.aureus`, so it is kept, and publishing shows the columns.
