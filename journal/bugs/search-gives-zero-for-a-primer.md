# The API's search gave 0 for a sequence that cannot be looked up

- **Found by** an independent check of release 0.9.0.
- **How it showed:** A primer of 20 letters that is in every read had `"solid": 0`, where `result query` gives `null`. Unlabelled probes on separate lines were also joined into one sequence.
- **Cause:** Only the client turned those figures into `null`.
- **Fix:** The client and the notary share one type, which does. Lines whose lengths no wrapping explains are a list. Others still read as one sequence, which the reply names so.
- **Test:** `a_pasted_sequence_keeps_its_kmers_however_it_is_laid_out`; `labels_name_their_sequences_and_never_join_them`.
- **Cost:** During an upgrade, a coordinator of 0.9.0 fails a search of several results that has such a sequence.
