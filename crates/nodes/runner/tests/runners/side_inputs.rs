//! The attachments of loaded programs count against a worker's limits.

use std::sync::Arc;

use assay_dataflow::JobId;
use assay_protocol::{Assignment, AttemptKind, ToRunner};
use assay_runner::Limits;

use super::{grid::low_memory, *};

/// Runs one small task of a job that has a side input of its own.
async fn run_task_of(job: u32, grid: &Grid, worker: &mut Node) {
    let mut pipeline = toy::pipeline();
    Arc::make_mut(&mut pipeline).program.attachments = grid.upload(0, &part(job)).table.unwrap().0;
    let usual =
        grid.assignment(MAPPER, AttemptKind::Produce, &[grid.upload(0, &noise(worker.runs() as u32, 9))]);
    let assignment = Box::new(Assignment { job: JobId(job.into()), pipeline, ..usual });
    let (attempt, capability) =
        (assignment.attempt, grid.key.sign(assignment.capability(worker.key.id(), TIME)));
    worker.tell(ToRunner::Assign { assignment, capability: capability.into() });
    worker.answer().await;
    worker.tell(ToRunner::End(attempt));
}

#[tokio::test]
async fn side_inputs_of_many_running_jobs_stay_within_the_disk_limit() {
    let (mut grid, _notary) = Grid::start().await;
    let disk_bytes = PART_BYTES as u64 * 7 / 2;
    let mut worker = grid.worker_with(Limits { disk_bytes, ..low_memory() }).await;
    for job in 1..=6 {
        run_task_of(job, &grid, &mut worker).await;
        let on_disk: u64 = worker.files("scratch").iter().map(|file| file.metadata().unwrap().len()).sum();
        assert!((PART_BYTES as u64..=disk_bytes).contains(&on_disk), "{on_disk} bytes after job {job}");
    }
    // The latest program is still loaded, and the first is loaded again.
    for (job, loads) in [(6, 6), (1, 7)] {
        run_task_of(job, &grid, &mut worker).await;
        assert_eq!(worker.loads(), loads);
    }
}
