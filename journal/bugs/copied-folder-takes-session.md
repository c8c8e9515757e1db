# PCs with copies of one worker's folder took each other's session

- **Found by** an independent check.
- **How it showed:** Each threw the other out as soon as it joined, and nothing said why.
- **Cause:** A key has one session. A displaced one was closed without a word, so its worker joined again.
- **Fix:** A gateway that has seen a key displaced four times in two minutes refuses the displaced worker, with the reason. That worker logs it, takes a new key, and joins with its invitation.
  Refusing at the first displacement would hit a lone worker whose newer session a late message evicts. A new kind of message would have needed a new protocol.
- **Test:** `two_pcs_with_copies_of_one_folder_both_work_and_one_says_why_it_has_a_new_key`; `a_worker_that_is_displaced_now_and_then_has_no_twin`.
- **Cost:** The refused PC's outputs are made again, and it needs a new code if its own has expired. A worker of an earlier release, or with `--key-file`, stops and shows the reason.
