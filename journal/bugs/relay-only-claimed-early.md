# A running worker said that it was hidden before it was

- **Found by** an independent check of the fixes to the clients.
- **How it showed.** After `worker install --relay-only` it went on with UDP.
- **Cause.** The setting applied only from the next start.
- **Fix.** The worker connects anew when it changes.
- **Test.** `a_running_worker_hides_its_address_when_it_is_told_to`
- **Cost.** The change gives up the tasks under way.
