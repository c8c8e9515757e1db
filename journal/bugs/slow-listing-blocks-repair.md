# A replaced disk got no copies while another notary was slow to list its files

- **Found by** an independent check of the store.
- **How it showed:** One notary needed over 30 s to list its files. After 140 s a new disk beside it still had nothing.
- **Cause:** The list was one reply with one deadline, and one notary's failure ended the survey.
- **Fix:** The list is a stream with heartbeats and no limit on its size, and only a gap fails it (`store/holdings`). If the lists take over 2 s, what the ledger names is copied without them. A notary that fails to list counts as unheard, and holds up no copy.
- **Test:** `a_notary_that_is_slow_to_list_its_files_holds_up_no_repair`.
- **Cost:** The notaries' request has changed.
