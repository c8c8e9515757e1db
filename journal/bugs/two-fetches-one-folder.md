# Two fetches into one folder both succeeded, and one replaced the other's result

- **Found by** an independent check of the clients.
- **How it showed.** In 6 of 400 rounds.
- **Cause.** The folder was found empty before its lock was taken.
- **Fix.** It is looked at again under the lock.
- **Test.** `a_folder_that_was_filled_since_it_was_found_empty_is_refused`
- **Cost.** None.
