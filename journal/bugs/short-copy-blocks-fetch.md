# One truncated copy made `job fetch` fail, though two good ones existed

- **Found by** an independent check of the core.
- **How it showed:** Half of the fetches ended with "file ... has 1957368 bytes", and the copy was never repaired.
- **Cause:** The notary took the file's length for the truth, and blamed the client before it had checked the hash.
- **Fix:** A read says what length it expects. A copy of another length is read through, which marks a bad one, and the next is tried.
- **Test:** `a_read_passes_over_a_copy_of_the_wrong_length_and_has_it_replaced`.
- **Cost:** None.
