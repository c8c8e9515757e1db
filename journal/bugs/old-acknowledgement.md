# A job was acknowledged although its input was lost during the upload

- **Found by** reading the fix of [upload-across-restore](upload-across-restore.md).
- **How it showed:** A submission was sent again after the only notary's disk had been replaced. It was acknowledged, and the job did not end.
- **Cause:** A storage acknowledgement is good for ever. Only our own client had its parts confirmed just before it submitted.
- **Fix:** Before a coordinator acknowledges a job or a source, it has a notary count the copies of every part. One that is short of copies is saved again, and one that is gone gets the request refused with 410. The notaries come for these questions: at first the coordinator dialled them, and then no job was acknowledged in a split in which it could not.
- **Test:** `no_job_is_acknowledged_on_a_notarys_old_word`, and [old-acknowledgement](../../tests/known-bugs/old-acknowledgement), which must now pass.
- **Cost:** One listing of the upload on each notary. Each notary polls each coordinator every 2 s. A coordinator that no notary reaches acknowledges nothing, and sends the client on. Large parts count by their length here: only our own client also has them read back.
