# A side input's upload neither outlasted an outage nor resumed

- **Found by** an independent check of histories.
- **How it showed:** An outage of 20 s ended the upload, and the same command then sent all 400 MiB again.
- **Cause:** Attachments had their own way to the notaries, which neither asked whether a piece was saved nor waited.
- **Fix:** They go the way of parts.
- **Test:** `a_resumed_upload_sends_no_saved_attachment_again`.
- **Cost:** One more round trip for each attachment of over 16 KiB.
