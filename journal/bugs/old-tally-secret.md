# A host that missed a rotation gave new jobs the stolen tally secret

- **Found by** an independent check of the operator's tools.
- **How it showed:** The first host was down during the rotation, came back, and opened the next job.
- **Cause:** The ledger knew of a new secret only once a job had it.
- **Fix:** A coordinator logs what its settings have retired before it says that it is ready. Every coordinator takes a new job's secret from there. One whose signing key is retired signs no receipt or client's capability.
- **Test:** `the_first_job_after_a_rotation_has_the_new_tally_secret_whoever_opens_it`; `no_receipt_is_signed_with_a_retired_key`.
- **Cost:** A new command and table in format 3. While a new signing key is being installed, only the hosts that have it open uploads, and serve receipts and published results.
