# A worker that a thief had sent to wrong addresses came back only at its next start

- **Found by** an independent check of the fix of [break-in-outlasts-rotation](break-in-outlasts-rotation.md).
- **How it showed:** One stolen host handed out a roster that led nowhere. Hours after it was replaced, the worker still dialled those addresses.
- **Cause:** The worker asked the other coordinators only during a session, on a timer that began anew with each. And it compared keys, but not addresses.
- **Fix:** The timer runs beside the sessions. With no session, and a roster whose keys or addresses are not the trusted ones, the worker asks about every ten seconds.
  Also, a roster that lists its own key as retired no longer overrules later rosters under that key.
- **Test:** `a_worker_that_was_sent_to_wrong_addresses_comes_back_with_no_restart`; `an_old_roster_undoes_no_rotation_and_a_rotation_undoes_a_thiefs`. No test waits for the hourly question.
- **Cost:** Those questions.
