# PCs with copies of one worker's folder took each other's session

- **Found by** an independent check.
- **How it showed:** Each threw the other out as soon as it joined, and nothing said why.
- **Cause:** A key has one session. A displaced one was closed without a word, so its worker joined again.
- **Fix:** The gateway tells a displaced worker why, and [the worker decides](../../crates/nodes/runner/src/session/twin.rs). It gives way after three short sessions in a row that ended so, during which it had not dialled again itself.
  It then joins with a new key, which [replaces the old one only once it is admitted](../../crates/nodes/worker/src/new_key.rs). If that is refused, or the key is from `--key-file`, it says what to do, and tries the old key again later. It never exits for this.
  - Our first fix was undone. Its gateway refused a key that was displaced four times in two minutes, and that worker deleted its key. That locked out volunteers who moved to a new PC after their invitations had expired, and a worker that was copied twice exited.
  - A gateway cannot tell twins from a lone worker that keeps redialling a slow coordinator. The worker can.
  - A new kind of message would need a new protocol. So the notice is a refusal with a known text, and is sent only to builds that know it.
- **Test:** `two_pcs_with_copies_of_one_folder_both_work`, which failed before; `a_copied_worker_that_can_get_no_new_key_says_why_and_keeps_the_old_one`; `a_worker_gives_way_only_when_it_is_displaced_at_once_again_and_again`.
- **Cost:** The PC that gives way deletes its outputs, which are made again. One that can get no new key tries again, and [each try ends the other PC's running tasks](waiting-twin-ends-tasks.md). Two workers of earlier releases still throw each other out.
