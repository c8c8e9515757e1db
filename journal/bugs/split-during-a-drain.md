# Both sides of a split could go on, or both withdraw, during a rolling install

- **Found by** reading the fix of [split-favours-draining](split-favours-draining.md).
- **How it showed:** In a test of two stores that had heard of different drains.
- **Cause:** Each side counted by its own settings. The leader also named the notaries that are online by their places in its own list, which another coordinator read in a different one.
- **Fix:** The leader names them by key, and says who is draining. The documents now say that four notaries can be split too, since any two of them can save. A job that needs what only the smaller side holds still waits: nothing else has those bytes.
- **Test:** `exactly_one_side_withdraws_whatever_each_has_heard_of_a_drain`.
- **Cost:** A notary that misses two others asks a coordinator once a second.
