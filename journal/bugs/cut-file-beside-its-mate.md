# A cut file was counted, though its mate or its checksum showed the cut

- **Found by** an independent check.
- **How it showed:** An R2 that was cut between two records got a signed result beside its whole R1, also as a sheet's pair. So did a gzip that was cut between members, beside its `.md5`, and a tar with a flipped bit and an `MD5SUMS`.
- **Cause:** A k-mer job read each file alone. Only a sheet could state a checksum, and those in an archive were left out as notes.
- **Fix:** [Mates are compared, and so are the checksums beside a file or in its archive](../evidence-of-cuts.md).
- **Test:** `a_file_with_fewer_reads_than_its_mate_is_refused_wherever_the_two_are_read`; `a_file_is_held_to_the_checksums_beside_it_and_in_its_archive`; `only_files_that_are_mates_must_have_as_many_reads`.
- **Cost:** An MD5 of each file that has one, and of every member of a tar. Mates that were filtered apart, and a checksum that is out of date, need a flag.
