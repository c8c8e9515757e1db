# One liar made a notary download a false table of any size

- **Found by** an independent check with lying workers.
- **How it showed:** a liar committed to a table of 1,000 MB, and had its reader disputed. The notary that ran the reader fetched all of it, against a promised 67 MB.
- **Cause:** only a notary's own read of an outsized output waited for its auditors. The next stage was told of it at once.
- **Fix:** an outsized output is announced to nobody until its auditors agree, or it is sealed, or a notary has made it.
- **Test:** `nobody_is_sent_to_read_an_outsized_output_before_its_auditors_agree`, and [its script](../../tests/known-bugs/false-table-fills-notary-disk), which finds 1,000 MB on 0.3.0 and none now.
- **Cost:** the readers of an honest outsized output begin one audit later.
