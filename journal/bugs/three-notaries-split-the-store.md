# Three notaries that were cut off from the rest stopped every job and fetch

- **Found by** an independent check of the core, under faults.
- **How it showed:** Of seven notaries, three could not reach the other four. Nobody withdrew, a new job stood at its first stage, and an older result could be fetched from none.
- **Cause:** A notary withdrew only if it reached too few to save, and three are always enough. So each side saved what the other could not read. A fetch asked one notary for a whole batch of files.
- **Fix:** A notary that misses enough others for a second store asks the coordinators which are online. It withdraws if those outnumber its own side, or equal it and have the lowest id. A client asks for the files of a batch one by one once three attempts at the whole have failed.
- **Test:** `of_six_notaries_that_are_split_in_halves_one_half_withdraws_and_jobs_and_fetches_go_on`.
- **Cost:** If half of six or more notaries freeze, the rest may withdraw until the coordinators have dropped those. A fetch during a split is slow, and so is a batch that has failed three times for any other reason. A job that was running at the split still waits if it needs an object that only the smaller side holds.
