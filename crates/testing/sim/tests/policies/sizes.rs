//! Pipes whose size is not declared, or is declared wrongly, under the real planner.

use assay_sim::profile::{Costs, Profile};
use assay_tidewater::{
    Params,
    plan::{self, EarlyPlan, FleetSize, InputSize, Overrides, PIPE_WATCHED_FOR},
};

use super::*;

/// An input that comes evenly through one pipe.
#[derive(Clone, Copy)]
struct Pipe {
    bases: u64,
    seconds: u64,
    declared_bases: Option<u64>,
}

impl Pipe {
    /// What its client plans after so many seconds.
    fn plan(self, fleet: FleetSize, reducers: Option<u32>, seconds: u64) -> Option<EarlyPlan> {
        let (saved_bytes, elapsed) = (self.bases / 4 * seconds / self.seconds, Duration::from_secs(seconds));
        let size = match self.declared_bases.filter(|&bases| InputSize::is_credible(bases, saved_bytes)) {
            Some(bases) => InputSize::Declared { bases, saved_bytes },
            None if elapsed >= PIPE_WATCHED_FOR => InputSize::of_pipes(saved_bytes, elapsed),
            None => return None,
        };
        let widths = Overrides { reducers, ..Overrides::default() };
        plan::early(&self.draft(fleet), Params::default(), fleet, widths, size)
    }

    fn draft(self, fleet: FleetSize) -> assay_dataflow::Pipeline {
        let (params, free) = (Params::default(), Overrides::default());
        match self.declared_bases {
            Some(bases) => plan::draft_for_declared(params, bases, fleet, free),
            None => plan::draft_for_pipes(params, fleet, free),
        }
    }

    /// The simulator's parts are all alike, so these are only as many as the real ones.
    fn parts(self, fleet: FleetSize) -> u32 {
        let cutting = match self.declared_bases {
            Some(bases) => plan::cutting_for_declared(&self.draft(fleet), bases, 1),
            None => plan::cutting(&self.draft(fleet), 0, 1, 1),
        };
        let after = |&total: &u64| {
            let grown = cutting.pipe_growth.map(|rule| rule.part_bytes(total));
            Some(total + grown.into_iter().fold(cutting.part_bytes as u64, u64::max))
        };
        std::iter::successors(Some(0), after).take_while(|&total| total < self.bases / 4).count() as u32
    }

    /// The seconds from the start of the upload to the result.
    fn seconds_on(self, like: &Profile) -> f64 {
        let mut grid = Sim::new(1, like.timing);
        (0..like.notaries).for_each(|_| _ = grid.add_notary(like.notary));
        (0..like.workers as u64).for_each(|it| _ = grid.add_worker(like.machine(1, it), Behaviour::Honest));
        let fleet = fleet_of(like);
        let first = (1..self.seconds).find_map(|seconds| self.plan(fleet, None, seconds)).unwrap();
        let (reducers, parts) = (Some(first.pipeline.stage(1).tasks), self.parts(fleet));
        let widths = Overrides { reducers, ..Overrides::default() };
        let job = grid.open_upload(JobModel { parts, ..like.clone().planned(self.bases as f64, widths).job });
        let mut told = None;
        for seconds in 1..=self.seconds {
            grid.run_for(Duration::from_secs(1));
            if let Some(plan) = self.plan(fleet, told.and(reducers), seconds) {
                let saved = (u64::from(parts) * seconds / self.seconds) as u32;
                grid.extend(
                    job,
                    told.replace(saved).unwrap_or(0)..saved,
                    [plan.split_bytes, plan.expected_bytes],
                );
            }
        }
        grid.acknowledge(job);
        finish(&mut grid, job);
        grid.now().as_secs_f64()
    }
}

fn fleet_of(like: &Profile) -> FleetSize {
    FleetSize {
        workers: like.workers as u32,
        cores: like.workers as u32 * like.worker.cores,
        lines_per_link: (like.notaries as f64 * like.notary.down_mbit / like.worker.up_mbit) as u32,
        disk_bytes: Some(like.worker.disk_bytes),
    }
}

/// Thirty workers with such disks and uplinks, and notaries with such a link.
fn thirty(disk_mb: u64, up_mbit: f64, link_mbit: f64) -> Profile {
    let like = Profile::pilot();
    Profile {
        workers: 30,
        worker: MachineModel {
            disk_bytes: disk_mb * 1_000_000,
            up_mbit,
            down_mbit: 10.0 * up_mbit,
            ..like.worker
        },
        notary: MachineModel { down_mbit: link_mbit / 3.0, up_mbit: link_mbit / 3.0, ..like.notary },
        ..like
    }
}

#[test]
fn a_size_that_is_missing_or_wrong_a_hundredfold_costs_little() {
    let bases = 400_000_000;
    // The uplinks are scarce, then the notaries' link, and then the disks too.
    for (like, seconds, declared) in [
        (thirty(40, 1.0, 200.0), 20, Some(bases / 100)),
        (thirty(20_000, 20.0, 15.0), 55, Some(bases * 100)),
        (thirty(12, 20.0, 15.0), 55, None),
    ] {
        let [right, wrong] = [Some(bases), declared]
            .map(|declared_bases| Pipe { bases, seconds, declared_bases }.seconds_on(&like));
        assert!(wrong < 1.3 * right, "{declared:?}: {wrong} s against {right}");
    }
}

#[test]
fn a_hundred_terabytes_of_no_declared_size_make_mappers_that_fit_the_default_disk() {
    let like = Profile::tidewater_100(Costs::OCEAN, 1000.0);
    let (fleet, bases) = (fleet_of(&like), like.bases() as u64);
    for declared_bases in [None, Some(bases)] {
        let pipe = Pipe { bases, seconds: 100_000, declared_bases };
        let first = (1..).find_map(|seconds| pipe.plan(fleet, None, seconds)).unwrap().pipeline;
        // As the ledger deals them: it keeps room for the input to double.
        let (mut room, mut saved_bytes, mut split_bytes) = (u64::from(first.stage(0).tasks) - 5, 0, 0);
        while saved_bytes < bases / 4 {
            let seconds = (saved_bytes / (bases / 4 / pipe.seconds)).max(PIPE_WATCHED_FOR.as_secs());
            let plan = pipe.plan(fleet, Some(first.stage(1).tasks), seconds).unwrap();
            split_bytes = plan.split_bytes.max(saved_bytes / room);
            (room, saved_bytes) = (room - 1, saved_bytes + split_bytes);
        }
        let mapper_bytes = split_bytes as f64 * (1.0 + 2.0 * Costs::OCEAN.shuffle / Costs::OCEAN.input);
        assert!(mapper_bytes < like.worker.disk_bytes as f64, "{declared_bases:?}: {mapper_bytes}");
    }
}
