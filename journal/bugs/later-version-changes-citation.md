# Publishing a later version changed how the earlier ones were cited

- **Found by** an independent check.
- **How it showed:** Version 1's page showed version 2's title, authors, licence and DOI, and version 2 took version 1's year. Unpublishing erased them all. `study unpublish` said the same whether or not it withdrew anything.
- **Cause:** A study had one page for all its versions.
- **Fix:** [Each version has its own](../fixed-citations.md), which outlasts a withdrawal. `study unpublish` names the versions that it withdraws, and the samples that stay public by other means.
- **Test:** `a_version_keeps_its_page_through_an_upgrade_a_later_version_and_a_withdrawal`; `a_published_version_keeps_its_citation_and_taking_a_sample_back_deletes_no_other`.
- **Cost:** Mending a published version's citation takes `--correct`. Texts that 0.9.0 has overwritten are gone.
