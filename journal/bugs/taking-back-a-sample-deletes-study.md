# Taking one sample back from a published study deleted all the others

- **Found by** an independent check.
- **How it showed:** A study was older than the retention period. The manual's unpublish, remove, publish deleted every result at the tick after the first step.
- **Cause:** Unpublishing lifted the protection and left the results' ages as they were.
- **Fix:** From format 9, whatever loses its protection gets [a whole period](../a-whole-period.md). That covers a single result, and a dataset whose includer is deleted. Until the activation, such a command is refused if a result has less than half its period left.
- **Test:** `the_samples_of_a_withdrawn_study_get_a_whole_period_but_old_logs_replay_as_they_did`; `an_unpublished_result_gets_one_whole_period`; `a_dataset_gets_a_whole_period_when_what_included_it_is_deleted`; `a_published_version_keeps_its_citation_and_taking_a_sample_back_deletes_no_other`.
- **Cost:** What is unpublished takes room for one more period, unless it is deleted.
