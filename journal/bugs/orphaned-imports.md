# Imports whose clients had gone read on, and exhausted a notary's memory

- **Found by** an independent check of the clients.
- **How it showed:** After 45 killed clients, a notary had 90 downloads open and had grown by 4.6 GB.
- **Cause:** The import's slot was freed when the client went, but its threads learnt of that only at their next part.
- **Fix:** The threads hold the slot, and their reads fail as soon as the client has gone.
- **Test:** `an_import_whose_client_has_gone_stops_reading`, in `crates/nodes/assay/tests/cluster/imports.rs`.
- **Cost:** None.
