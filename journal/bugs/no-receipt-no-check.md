# A result without its receipt was read in silence, although a key was pinned

- **Found by** an independent check of the fixes to the clients.
- **How it showed.** `result query --grid-key` answered from a forged folder.
- **Cause.** A folder with no receipt was taken for one from `assay reference`.
- **Fix.** The command line must still read those, and says that nothing vouches for the folder. A Python `Result` from `fetch` refuses it.
- **Test.** `a_reader_who_has_pinned_a_key_is_told_of_a_result_with_no_receipt`, and `python/try.py`
- **Cost.** None.
