# One withholding worker of three stops a job in passes

- **Found by** an independent check of the core, after [the mend for a silent worker](../passes.md#a-worker-that-never-answers).
- **How it showed:** With 500 reducers on disks of 3 MB, nothing ran or was proven in 5 runs of 10. The longest was watched for 480 s. Without that worker the job takes 9 s.
  0.5.0 ended in two runs of two, and stood still with more audits, so we do not know whether that mend made it worse.
- **Cause:** Only guessed. The pass was narrowed after later reducers had been committed. Seals of their withheld shards seem to take all the notary's slots. With more slots it stopped too, so that is not all.
- **Fix:** [The rule of progress](../standstills.md) leaves out a holder that sends a notary nothing while the job stands still. We did not find out why the estimates miss it.
- **Test:** `a_withholder_among_three_never_stops_a_job_of_many_reducers_in_passes`. Without the rule, two of its eight jobs stand for six minutes. The script that first showed it held in 11 runs of 11, of which one stood for 80 s.
- **Cost:** Such a job still pauses for over a minute.
