# PCs with copies of one worker's folder take each other's session

- **Found by** an independent check.
- **How it showed:** Each throws the other out as soon as it joins, and nothing says why.
- **Cause:** A key has one session. A displaced one is closed without a word, so its worker joins again.
- **Fix:** **Open.** We built one and undid it. A gateway refused a key that was displaced four times in two minutes, and that worker took a new key. An independent attack showed that this locked out volunteers who moved to a new PC after their invitations had expired, and that a worker which was copied twice exited. A worker must keep its old key until a new one has been admitted.
- **Test:** `known_bug_two_pcs_with_copies_of_one_folder_both_work`, which is expected to fail.
- **Cost:** None yet.
