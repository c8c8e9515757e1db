//! Every index and count in the state, worked out afresh and compared. The simulator does this after its steps.

use assay_protocol::AttemptKind;

use super::{Demand, JobState, POOLS, State};

impl State {
    /// Panics if two parts of the state disagree.
    pub fn check_invariants(&self) {
        self.fleet.check_invariants();
        for runner in self.fleet.iter() {
            let attempts = || runner.attempts.iter().map(|id| &self.attempts[id]);
            assert!(attempts().all(|attempt| attempt.runner == runner.id()));
            assert!(
                POOLS
                    .iter()
                    .all(|&pool| attempts().filter(|it| it.pool == pool).count() as u32 == runner.load(pool))
            );
            assert_eq!(attempts().map(|it| it.cost.uplink).sum::<u64>(), runner.reserved.uplink);
            assert_eq!(attempts().map(|it| it.cost.disk).sum::<u64>(), runner.reserved.disk);
            assert_eq!(attempts().map(|it| it.cost.inflow).sum::<u64>(), runner.reserved.inflow);
            assert_eq!(runner.bytes_of(|_| true), runner.used_bytes());
            let is_listed =
                |(job, task)| self.task(job, task).holders.iter().any(|&(it, _)| it == runner.id());
            assert!(runner.holdings().all(is_listed), "a runner holds an output that does not list it");
        }
        let on_runners: usize = self.fleet.iter().map(|runner| runner.attempts.len()).sum();
        assert_eq!(on_runners, self.attempts.len(), "an attempt has outlived its runner");
        let tasks = || self.jobs.values().flat_map(|job| &job.stages).flat_map(|stage| &stage.tasks);
        assert_eq!(tasks().map(|task| task.attempts.len()).sum::<usize>(), self.attempts.len());
        let holdings: usize = self.fleet.iter().map(|runner| runner.holdings().count()).sum();
        assert_eq!(
            tasks().map(|task| task.holders.len()).sum::<usize>(),
            holdings,
            "an output lists a false holder"
        );
        self.jobs.values().for_each(|job| self.check_job(job));
    }

    fn check_job(&self, job: &JobState) {
        let mut running = [0; POOLS.len()];
        let mut demands: Vec<_> =
            job.stages.iter().map(|stage| Demand::new(stage.tasks.len() as u32)).collect();
        for (at, stage) in (0..).zip(&job.stages) {
            let attempts = || stage.tasks.iter().flat_map(|task| &task.attempts).map(|id| &self.attempts[id]);
            for attempt in attempts() {
                running[attempt.pool as usize] += 1;
                attempt.reading.iter().for_each(|it| it.add_to(&mut demands[usize::from(it.stage)]));
            }
            let first_tries = job.queues.iter().flatten().filter(|it| it.is_first_try());
            let counted = [
                stage.tasks.iter().filter(|task| task.available).count(),
                stage.tasks.iter().filter(|task| task.wants_inputs).count(),
                first_tries.filter(|it| it.task.stage == at).count(),
                attempts().count(),
                attempts().filter(|it| it.is_making()).count(),
                attempts().filter(|it| it.kind == AttemptKind::Adjudicate).count(),
            ];
            let kept = [
                stage.available,
                stage.wanting,
                stage.queued,
                stage.running,
                stage.making,
                stage.adjudicating,
            ];
            assert_eq!(counted.map(|count| count as u32), kept, "the counts of stage {at}");
        }
        assert_eq!(running, job.running);
        assert!(
            job.stages.iter().zip(&demands).all(|(stage, fresh)| stage.demand.is_like(fresh)),
            "a demand is stale"
        );
    }
}
