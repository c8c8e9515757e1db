# A coordinator whose log was stalled did not stop at SIGINT

- **Found by** an independent attack on our fix, before its release.
- **How it showed:** With a full pipe as its standard error, it stayed the leader.
- **Cause:** It first logged [that it was stopping](node-ends-in-silence.md), with no timeout.
- **Fix:** We undid that line, and the worker's like it.
- **Test:** None in the project. The line is gone.
- **Cost:** A coordinator stops at SIGINT without a word, as before.
