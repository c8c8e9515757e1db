# The page could miss that its worker was uninstalled

- **Found by** one failure of `the_page_installs_and_uninstalls_too` on a busy machine.
- **How it showed:** The test's script failed, and `scripts/drive` exited with 0 and said nothing. It did not repeat in 24 runs.
- **Cause:** A worker that stopped dropped its page's requests, also the one that had told it to. With the thread that makes the file `leave` held up for 2 s by strace, release 0.3.0 left
  without answering, and the page said "not connected" in place of "uninstalled". The one failure left no record, so only its symptom ties it to this.
- **Fix:** A worker that stops closes the page's port, and then finishes the requests that have shown the token. A first fix, a pause of half a second, is gone. `scripts/drive` now reports every exception.
- **Test:** `a_worker_that_stops_answers_its_owners_request_first`.
- **Cost:** A request of the owner's that stalls delays the stop by up to 20 s.
