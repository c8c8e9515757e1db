# `worker start` said that a worker ran, though its `shelf` was a link

- **Found by** an independent check of 0.6.0.
- **How it showed:** The worker refuses such a link, and did no work.
- **Cause:** The command returns once the daemon answers, which is before that opens its folders.
- **Fix:** It checks them first.
- **Test:** `start_refuses_a_worker_whose_shelf_is_a_link`.
- **Cost:** None.
