# A read error that had passed was called a loss for as long as anybody asked

- **Found by** an independent check with failing reads.
- **How it showed:** Reads of a pack failed for two seconds. Two minutes later `job fetch` still said "DATA IS LOST".
- **Cause:** A pack was scanned again only after it had been idle, and each retry kept it from that.
- **Fix:** A pack that could not be read whole is scanned again at its next use, after a rest of a second, or ten times as long as the scan took.
- **Test:** `a_pack_that_could_not_be_read_is_scanned_again_although_it_is_never_idle`.
- **Cost:** A busy pack with a lasting bad sector spends a tenth of its time in scans.
