# The dashboard's lists ended in silence, and a dead coordinator stayed "ready"

- **Found by** an independent check of the web pages.
- **How it showed:** Only 30 jobs and 20 datasets could be reached, and the list jumped to its top at each poll. With its coordinator dead the page said "Failed to fetch", and a click changed only the address.
  A lost profile left no trace, two limits had one grey, a deleted job had no root, and an ambiguous name was "No such job".
- **Cause:** Lists were cut without a count. A section was replaced whole if anything in it had changed. An error changed one line, in a header that scrolls away.
- **Fix:** The coordinator [searches and pages](../dashboard.md) the lists. Only changed nodes are replaced. A notice that stays in view links to the other coordinators.
- **Test:** `every_job_and_dataset_can_be_reached_by_turning_pages_or_by_a_search_and_the_list_stays_where_it_is_scrolled`, and three more in `cluster/dashboard.rs`.
- **Cost:** A frozen coordinator is noticed only after the timeout of 10 s.
