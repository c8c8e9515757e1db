# A pipeline's page said "samples = 1"

- **Found by** an independent check of 0.8.0.
- **How it showed:** So did the dashboard, for a job of five samples.
- **Cause:** Every number at the top of a program's parameters was shown as a setting. That one is the place of the table of samples among the attachments.
- **Fix:** A program with attachments has no numeric parameters, and the dashboard uses the same function as the page.
- **Test:** `the_place_of_a_pipelines_table_of_samples_is_no_parameter`.
- **Cost:** The page does not say how many samples there were. The receipt has only the table's hash.
