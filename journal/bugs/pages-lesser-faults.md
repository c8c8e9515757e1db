# Six lesser faults of the web pages

- **Found by** an independent check of the web pages.
- **How it showed:** A token with curly quotes left no form. A worker with no disk was "waiting for work". A double click on Join reported a failure. `/results/ID/` gave a 404. A job counted other jobs' wrong results, and "tasks verified" counted credited ones.
- **Cause:** No header can carry such a token, and the error was taken for an outage. The summary ignored the disk, the form ran twice, the route was missing, and two figures had the wrong source or label.
- **Fix:** The token is refused, the summary names the limit, an action runs once at a time, the route exists, and each figure is what its label says.
- **Test:** `the_stores_bar_adds_what_is_granted_to_what_is_kept_and_a_garbled_token_is_asked_for_again`; `a_double_click_joins_once_and_a_pc_that_lends_no_disk_is_told_why_it_has_no_work`; `the_page_takes_a_list_of_kmers_as_query_does_and_says_when_it_joins_lines`; `a_job_does_not_count_a_wrong_result_that_was_caught_in_another`; `a_stranger_signs_up_in_a_browser_is_approved_after_a_restart_and_reaches_the_leaderboard`.
- **Cost:** None. A disk that has some room, but too little for a job's tasks, still shows as waiting.
