# `job close` waited ten minutes when one notary was down

- **Found by** an independent check of clients' histories.
- **How it showed:** With one notary of three killed, the close said that copies were being restored, and none were.
- **Cause:** It needs as many copies as a new save, and repair makes none for a notary that has been silent for under ten minutes.
- **Fix:** A part that can be read but is short of copies is saved again, which puts a copy on a stand-in.
- **Test:** `an_upload_is_closed_while_a_notary_is_down`.
- **Cost:** The stand-ins' copies take room until the job ends.
