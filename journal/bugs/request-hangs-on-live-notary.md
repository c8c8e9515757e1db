# A request could wait for ever on a notary that answered its probes

- **Found by** an independent reading of 0.6.0.
- **How it showed:** In our test, one request for files got no answer, and the fetch never ended. Queries, uploads and imports went the same way.
- **Cause:** Only the failure detector ended a request to a notary, and it asks `/healthz`. That still answers when one read of a disk hangs, or a firewall drops one connection.
- **Fix:** Every request to a notary ends after 30 s without news, and goes to the next. The limit doubles with each round, up to 16 minutes, so slow work still ends. A body that is sent adds the time that it takes at 32 kbit/s. An import gets 60 times as long, since it queues, and loses its download if it moves. Its repeated reports of the same progress are no news. Requests to coordinators had limits already.
- **Test:** `a_request_that_hangs_on_a_notary_which_answers_probes_is_made_again`; `a_task_that_only_repeats_its_progress_is_left`.
- **Cost:** Work that takes every notary over 30 s before its first byte is begun several times.
