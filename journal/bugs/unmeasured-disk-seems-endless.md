# A notary's disk seemed endless if it could not be measured at the start

- **Found by** a reading of the places that take "cannot tell" for an answer.
- **How it showed:** It was never seen. The leader would have given that notary scratch work of any size.
- **Cause:** A failed `statfs` became `u64::MAX`.
- **Fix:** The notary does not start, and says why.
- **Test:** `a_disk_that_cannot_be_measured_is_not_endless`.
- **Cost:** None known.
