# The page's Uninstall button left downloaded updates behind

- **Found by** an independent check of volunteers' PCs.
- **How it showed.** An older program still handed over to them.
- **Cause.** The page repeated the command's steps, less one.
- **Fix.** It deletes them too.
- **Test.** `the_pages_uninstall_button_deletes_the_update_that_the_worker_runs`, with a real update; `the_page_installs_and_uninstalls_too`
- **Cost.** None.
