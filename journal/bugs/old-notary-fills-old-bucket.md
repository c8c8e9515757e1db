# A notary that missed a move of the store called every new result lost

- **Found by** an independent check of the operator's tools.
- **How it showed:** It came back with the old bucket in its settings. Intact results were called lost, and half of all submissions failed.
- **Cause:** In a bucket a notary has no peers, so nothing told it that its settings were old.
- **Fix:** The settings count the store's moves, and coordinators log that count. A notary that knows of fewer withdraws, and none reports a loss before it has heard the count.
- **Test:** `a_notary_whose_store_the_grid_has_left_neither_saves_nor_reads`, `every_node_is_told_how_often_the_store_has_moved`
- **Cost:** None.
