# Listing datasets took every coordinator down

- **Found by** an independent check of chained pipelines.
- **How it showed:** With a retention period, 1,000 empty datasets and 1,000 that included them all, a few readers of the list made every submission fail.
- **Cause:** Each row worked out all pins afresh, on the threads that carry Raft. Neither a dataset nor its pins counted against any bound.
- **Fix:** The pins are visited once. The list is made as it is read, and that and a dataset's contents take at most two threads of their own. Names have an index, and an upload that names over 1,024 datasets is refused before it is logged.
  In [format 5](../format-5.md) a dataset counts for 4 KiB of its owner's lists, and 128 bytes for each that it includes.
- **Test:** `the_list_of_datasets_is_made_as_it_is_read_and_gives_a_pinned_one_no_expiry`; `datasets_count_against_their_owners_share_of_the_ledger_with_all_that_they_include`; `an_upload_that_names_too_many_datasets_is_not_logged`. None measures time.
- **Cost:** A submitter can keep 65,000 datasets. A chain of 1,000 additions takes a quarter of their share.
