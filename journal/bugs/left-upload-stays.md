# A PC that was off keeps an abandoned upload's reads for up to a week

- **Found by** an independent check of uploads.
- **How it showed:** Two hours after an upload was left, three workers had deleted its data. The fourth, which had been off, came back and kept it.
- **Cause:** An idle upload is set aside with one `Forget`, to those who are online. A later inventory's holdings of it are skipped.
- **Fix:** An inventory that names an output or an attempt of an upload that has been left is answered with `Forget`, as for a job that has ended.
- **Test:** `a_pc_that_was_away_when_an_upload_was_left_deletes_its_share_when_it_returns`, in the simulator.
- **Cost:** None.
