# After an outage of the notaries, a job waited a minute for a worker that withheld

- **Found by** two independent checks that killed and restarted five of seven notaries, beside a worker that sent corrupt bytes.
- **How it showed:** A job stood still for 50 s after the notaries were back, waiting "for a notary to get its output" from that worker. `job explain` went on naming the outage.
- **Cause:** While the notaries are out, no holder is taken for slow. An outage was over once a notary had finished something for the job, or a minute after the last failure. Here all that was left to check was that worker's, so none could finish.
- **Fix:** The notaries no longer count as out while the attempt that failed last is being made again, and waits for holders and not for the store.
- **Test:** `a_withholder_is_not_covered_by_an_outage_that_has_ended`, in the simulator. On real processes, with seven notaries and a withholder, the job ends 1 s after the outage, where it took 55 s.
  In 15 more restarts of five of the seven under load, with and without such a worker, every job ended within 14 s.
- **Cost:** In an outage that only refuses saves, workers' clocks run while that attempt fetches. If the task that failed last is not tried again, as when its holder has left, the minute still applies.
  `job explain` still names the outage until a notary has finished something.
