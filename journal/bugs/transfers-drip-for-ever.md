# A transfer that only dripped kept a coordinator's memory for ever

- **Found by** reading the documents' limits.
- **How it showed:** A byte every 30 s kept a long request, and a reply had no deadline of its own.
- **Cause:** Only silence was timed.
- **Fix:** Both must move 64 KiB in every five minutes. The sender can begin again, so [the budgets](request-bodies-unbounded.md) remain what bounds the memory.
- **Test:** `a_request_may_come_over_a_slow_line_but_may_not_drip`; `a_reply_may_be_read_slowly_but_is_dropped_if_it_hardly_moves`.
- **Cost:** A client below 2 kbit/s is cut off.
