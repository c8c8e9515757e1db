# A withdrawn description became public again with the next version

- **Found by** an independent attack on this release's fixes.
- **How it showed:** A study's description named a donor. After unpublish, remove and publish, it was on the new version's page, and the command did not show it.
- **Cause:** [Our fix](../fixed-citations.md) brought this, and it was never released. A new page took all that was left out from the nearest one, withdrawn or not.
- **Fix:** A description is taken over only from a version that is still published, and the command prints it.
- **Test:** `a_published_version_keeps_its_citation_and_taking_a_sample_back_deletes_no_other`.
- **Cost:** It must be given again after a withdrawal, as before.
