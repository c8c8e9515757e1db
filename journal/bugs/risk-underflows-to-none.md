# A tiny risk was stated as none

- **Found by** an independent check of chained pipelines, by reading.
- **How it showed:** With `--hostile-share 1e-200 --risk 1e-300`, the bound for an audited job comes out as 0. A receipt then leaves out the assumption about auditors.
- **Cause:** The product underflows, and 0 also means that no proof rests on a worker.
- **Fix:** A coordinator refuses an audited job whose risk is not a normal floating-point number. A floor under the bound would have changed receipts that are signed already.
- **Test:** `an_audited_job_whose_risk_would_be_stated_as_none_is_refused`.
- **Cost:** No audited job can have a risk below 2e-308.
