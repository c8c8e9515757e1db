# A matrix that people can load

**Each thread decodes a range of buckets from one result after another, and sorts the counts by k-mer.** So memory no longer grows with the number of samples.
`--min-samples` drops rare k-mers, and `--format mtx` leaves out the zeros.

## The problem

In an independent review, 300 results of 84 MB became 11 GB of text, with no header and no filter. And 3,000 small results were refused: "needs --memory 12637MB".

## Joining or sorting

The matrix used to share [the merge's join](merges.md), which holds a decoded block of every result, and visits every result for each bucket.

Four cores of a busy machine, one run each, with at most 64 open files. The join is a release build, and the sort a development build. The samples are those of [the search](study-search.md#measured).

| | Join | Sort |
|---|---|---|
| 3 samples, as a table of 28 MB | 0.06 s | 0.07 s |
| 300 samples, as a table of 5.4 GB | 10.4 s, 25 s of CPU, 58 MB | 3.9 s, 10 s of CPU, 490 MB |
| 3,000 samples, as 1.6 GB of Matrix Market | Refused | 9.3 s, 950 MB |
| That with `--memory 200MB` | | 18 s, 206 MB |
| That with `--memory 32MB` | | 36 s, 40 MB |

The sort is the kernels' own, which goes to scratch files beyond its memory. The list of each result's shards is outside `--memory`.
The rows have another order than before, which the guide never promised. A merge still joins, since it must write each bucket's paths in order.

**A wrong guess** was to make ranges small enough never to need scratch files. With 32 MB, a range then had 70 bytes of each result, and the export was stopped after 100 s of opening files. A range now has 4 kB of each, whatever the memory.

## Where the rows' names go

Matrix Market has no place for them, and gives its size before its entries. So the results are read twice, and the first pass writes the k-mers.

| Option | SciPy 1.17's `mmread`, for 4.4 million rows and 82 million entries |
|---|---|
| As comments, so that one file has everything. Built in "Search all samples of a study at once, give it a public page, and write its matrix" | 195 s. Its time for comments grows faster than their number: 0.3 s for 0.7 million, and 2.1 s for 1.7 million. |
| **In a file of their own,** with `--row-names`, as tools for single cells do | 2.6 s |

The columns' names are few, and stay as comments.

## Size

| 300 samples, whose results take 92 MB | Rows | Bytes |
|---|---|---|
| The table | 8.6 million | 5.4 GB |
| `--min-samples 3` | 4.4 million | 2.8 GB |
| That as Matrix Market, with its rows' names | | 1.2 GB |

These samples share much: 6% of the last matrix's cells are not 0.

## Checked against KMC

That last matrix was loaded in SciPy. Its rows were exactly the k-mers that `kmc -ci2` found in three samples or more, and all 300 columns had KMC's counts.

A matrix of folders gets a header only with `--header`, since scripts that follow 0.8.0's guide read its first line as counts. A study's always has one.
