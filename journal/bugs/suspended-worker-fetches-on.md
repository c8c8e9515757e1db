# A suspended worker can fetch for 15 minutes more

**Part of this bug is open:** other workers still serve it.

- **Found by** reading the documents' limits.
- **How it showed:** A notary admitted its capability after the suspension. That opens only the data of tasks that it had been given.
- **Cause:** Holders check a capability by themselves, so that transfers outlast the coordinators.
- **Fix:** From format 7 on, each notary asks every two seconds for the workers of suspended accounts and revoked invitations. It neither serves them nor passes pieces to them. The list is sent only when its hash has changed.
  A listed worker's request waits for the next list before it is refused, so a pardon costs no task. A reply that has begun is finished, and a notary that has just started refuses nobody until it has the list.
- **What is open:** Telling workers takes a new message, and so a new protocol, which this release does not have. A shorter lifetime would make a short outage of the coordinators cost the tasks under way.
- **Test:** `a_suspended_worker_can_fetch_no_more_from_a_notary_until_it_is_pardoned`; `a_worker_that_is_pardoned_is_not_refused_on_an_older_list`. Expected to fail: `a_suspended_worker_can_fetch_no_more_from_other_workers`.
- **Cost:** One more question from each notary every two seconds, for which a coordinator goes through its invitations and workers. That was not measured on a large grid. A pardoned worker's first fetch may wait two seconds.
