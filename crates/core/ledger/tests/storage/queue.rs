//! Nobody starves at the door.

use std::time::Duration;

use super::{
    room::{DISK_BYTES, given},
    *,
};

impl Grid {
    /// Asks for room through a coordinator, and says whether the upload is admitted.
    fn ask(&mut self, job: u64, mb: u64) -> bool {
        let action = Action::Begin(self.upload(job, &job.to_string(), 0).into(), given(mb, 0));
        let Some((_, place)) = self.ledger.wait_at_door(&action) else {
            return self.order(action) == Outcome::Opened(JobId(job));
        };
        place.map(|command| self.apply(command));
        false
    }

    fn pass_five_seconds(&mut self) {
        self.apply(Command::Tick { from: self.ledger.clock(), elapsed: Duration::from_secs(5) });
        self.reload();
    }
}

fn with_store_in(format: u32) -> Grid {
    let mut grid = Grid::in_format(format);
    grid.measure(DISK_BYTES);
    grid
}

#[test]
fn a_stream_of_small_uploads_does_not_keep_a_large_one_out() {
    let is_admitted_in = |format| {
        let mut grid = with_store_in(format);
        assert!(grid.ask(1, 200));
        (2..50).any(|small| {
            grid.ask(small, 200);
            grid.apply(Command::Abandon(JobId(small - 1)));
            grid.pass_five_seconds();
            grid.ask(100, 600)
        })
    };
    assert_eq!([5, 6].map(is_admitted_in), [false, true]);
}

#[test]
fn those_pass_that_together_leave_the_first_its_room() {
    let mut grid = Grid::with_store();
    assert!(grid.ask(1, 300) && !grid.ask(2, 550));
    assert!(grid.ask(3, 100) && !grid.ask(4, 100) && grid.ask(5, 40));
    assert!(grid.charge(1, piece(1, 400_000_000)), "one that came earlier may still grow");
    grid.apply(Command::Abandon(JobId(1)));
    assert!(grid.ask(2, 550));
}

#[test]
fn a_client_that_has_gone_loses_its_place() {
    let mut grid = Grid::with_store();
    grid.acknowledge(1, 300, 0);
    assert!(!grid.ask(2, 550) && !grid.ask(3, 200) && grid.ledger.tick_period().is_some());
    (0..5).for_each(|_| grid.pass_five_seconds());
    assert!(grid.ask(3, 200));
}

#[test]
fn a_client_that_keeps_restarting_and_sends_nothing_keeps_nobody_out() {
    let is_admitted_in = |format| {
        let mut grid = with_store_in(format);
        (0..15).any(|_| {
            grid.pass_five_seconds();
            grid.ask(1, 600);
            grid.order(Action::KeepUpload(JobId(1)));
            grid.ask(2, 600)
        })
    };
    assert_eq!([5, 6].map(is_admitted_in), [false, true]);
}
