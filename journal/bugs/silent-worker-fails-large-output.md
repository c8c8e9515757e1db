# One silent worker failed a job whose output was too large for a notary

- **Found by** an independent check of 0.8.0.
- **How it showed:** A stage wrote 140 MB that is never stored, beside notaries of 100 MB. The honest workers were away, and a silent one took the task. The job failed 16 s after its acknowledgement.
- **Cause:** A late attempt goes to the notaries, and a refusal by each of them failed the job. The earlier fix spared only runs that settle a dispute.
- **Fix:** A notary's want of room fails a job only if the job cannot end without that room: the output is stored or sealed and had the disk to itself, or even a run that keeps nothing cannot settle a dispute. Any other output is hashed to its end, so that a kernel which never stops writing still fails its job. We first thought of failing the job once a worker too had said that its disk was full, but a hostile worker can say that. An independent check of the first fix failed a job whose stored output fitted, but not beside the input that the notary had made too.
- **Test:** `a_run_in_a_workers_place_fails_a_job_for_room_only_if_notaries_need_its_output`, in the scheduler.
- **Cost:** An intermediate output that fits on no worker and no notary now waits for a larger disk, where it failed its job. Meanwhile it is tried again every few seconds.
