# A liar's size came back with each inventory

- **Found by** an independent review of the code.
- **How it showed:** By reading, and then in a unit test: a worker that had restored a liar's output reconnected, and its disk seemed full.
- **Cause:** Two places weighed a held output. One capped its signer's claim, and the other did not.
- **Fix:** Both call `estimate::held_bytes`.
- **Test:** `a_worker_that_reconnects_is_not_charged_the_size_that_a_liar_gave_its_output`.
- **Cost:** None.
