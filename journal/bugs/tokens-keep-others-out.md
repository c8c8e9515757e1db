# A few tokens together kept others from importing, downloading or submitting

- **Found by** reading the threat model.
- **How it showed:** Nine tokens could take all of a notary's downloads, three all of a coordinator's room for long requests, and two both of a notary's imports.
- **Cause:** Each budget was shared out only while some was free.
- **Fix:** Every token has two downloads and 16 MiB of requests beyond the budgets. Only 128 downloads may wait, since they could fill the port, and a client asks again for the rest. Imports take turns by token. None is made to give way, since it would read its files again from the start, and long ones might never end. Revoking a token frees its slot.
- **Test:** `downloads_that_wait_do_not_fill_the_port`, `no_number_of_tokens_keeps_another_from_downloading`, `submitters_who_hold_the_whole_budget_keep_out_no_submission_of_full_size`, `two_submitters_cannot_keep_a_third_from_its_turn_and_one_who_has_left_keeps_nobody`
- **Cost:** Up to 6 MB more on a notary, and 16 MiB on a coordinator, for each token's name.
