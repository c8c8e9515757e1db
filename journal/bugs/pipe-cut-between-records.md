# A pipe whose writer dies between two records is counted as whole

- **Found by** reading the limits of [the strict reader](broken-fasta-pipe.md).
- **How it showed:** `head -n 400 reads.fq |` and a writer that is killed after 400 lines give one result.
- **Cause:** Both send the same bytes and the same end of file. Only the shell, as the writer's parent, learns how it ended, and the writer may be on another machine.
- **It takes no bad luck.** An independent check piped `samtools fastq` of a cut BAM, and got a signed result at nine cuts of nine. A tool that writes whole records always fails between two.
- **Fix:** Since 0.10.0 [every pipe is refused](../evidence-of-cuts.md#pipes), unless its submitter vouches for it, which the receipt records. [`--from-command`](advised-pipe-hides-failure.md) makes assay the parent.
- **An attempt:** Linux 6.15 tells a process's exit status to others than its parent. A prototype reader found its pipe's writers in `/proc`, and asked. Each line below went the same way in 20 runs of 20.
  So it would miss any writer behind a filter, and refuse whole input, on recent Linux alone. We did not build it in.

  | The writer | Its data | The reader's verdict |
  |---|---|---|
  | fails after 0.2 s | cut | failed |
  | fails at once | cut | no writer seen |
  | fails behind `cat`, as it might behind `gzip` | cut | **sound** |
  | is `gzip -dc`, and warns of trailing bytes | whole | **failed** |

- **Test:** `a_pipe_is_refused_unless_it_is_trusted_and_then_every_receipt_that_rests_on_it_says_so`.
- **Cost:** Every piped command needs `--from-command` or `--trust-pipe`.
