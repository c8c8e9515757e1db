# A notary that workers could not reach showed as ready, and made jobs several times slower

- **Found by** an independent check with lying workers.
- **How it showed:** With a firewall between the workers and one notary of three, jobs of 5 s took 30 to 50 s. `cluster status` called it ready, and `job explain` named workers.
- **Cause:** Readiness was judged among the servers alone. The notary kept getting its share of the work, and each of its reads made an honest holder seem slow.
- **Fix:** A notary says when a summons goes unanswered and nobody else has called since. The leader then asks random accounts to call it, for three rounds. If none does, its waiting attempts go to the other notaries, it gets no more, and what it alone holds is forwarded. Both commands name it. The first call ends that.
- **Test:** `a_notary_whose_firewall_keeps_out_the_workers_is_named_and_jobs_go_on_without_it`, on real processes; `a_notary_that_no_worker_can_call_gets_no_work_until_one_does` and `workers_that_ignore_a_notarys_summonses_do_not_get_it_taken_for_cut_off`, in the simulator.
- **Cost:** One more kind of report. It is found only once a job tries it, which takes about four seconds under each leader. A notary that some workers reach counts as reached.
