# An import took a flipped bit, though the server stated the true checksum

- **Found by** an independent check.
- **How it showed:** Plain FASTQ with one bit flipped on its way gave another root. The reply had the true `Content-MD5` and `x-amz-checksum-sha256`.
- **Cause:** A notary checked only a reply's version and length.
- **Fix:** It [compares the checksums in a reply's headers](../evidence-of-cuts.md), and forgets what it had fetched if one differs.
- **Test:** `a_reply_is_held_to_its_servers_checksum_and_one_with_no_size_needs_its_submitters_word`; `only_a_checksum_of_the_whole_file_as_it_comes_is_taken`.
- **Cost:** A `HEAD` for each file of over 4 MiB. A large plain or bgzip file whose server states a checksum is read by one notary, and not in shares.
