# A URL's password and token were printed, and stored in the ledger

- **Found by** an independent check.
- **How it showed.** It took a study's URL that had changed, or one that lacked its scheme. In the second case other users could read the token.
- **Cause.** Each message had to remember to cut its URL, and a study stores its samples' refusals.
- **Fix.** Secrets are cut where text leaves: from every error, from warnings about input, and by the coordinator from each refusal that it stores. A remote file's URL has a type that prints without them.
- **Test.** `no_text_keeps_a_urls_secret`, `a_study_keeps_every_field_and_no_secret_and_goes_on_past_a_run_without_files`
- **Cost.** What earlier releases stored stays in the ledger, so change such a password.
