# A suspended worker can fetch for 15 minutes more

- **Found by** reading the documents' limits.
- **How it showed:** A notary admits its capability after the suspension. That opens only the data of tasks that it had been given.
- **Cause:** Holders check a capability by themselves, so that transfers outlast the coordinators.
- **Fix:** **Open.** Telling every holder takes a new message, and so a new protocol. A shorter lifetime would make a short outage of the coordinators cost the tasks under way.
- **Test:** `a_suspended_worker_can_fetch_no_more`, which is expected to fail.
