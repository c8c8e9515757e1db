//! The replicated log's entries. Every coordinator applies each of them, and again after each restart.

mod datasets;

use std::{fs, path::Path, process, sync::LazyLock};

use assay_commitment::{Hash, PieceRef};
use assay_ledger::{AccountRequest, Action, Admin, Command, Format, Ledger, SignUp, Snapshot};
use assay_protocol::FORMATS;

use crate::{
    FuzzTarget, TempFolder,
    coordinator::{self, JOB},
    decode_each, encode,
};

/// The ledger takes time and memory in proportion to a job's tasks, and allows four million.
const TASKS_MAX: u64 = 1000;

/// Any list of commands, also those that no correct leader would propose. The first byte chooses the ledger to start from. It must
/// not panic, its tables must agree, it must never change how a job has ended, and it must come back from its snapshot as it was.
pub const COMMANDS: FuzzTarget = FuzzTarget { name: "ledger", run, seeds };

/// An empty ledger of each format, and the snapshot that each release left in `tests/formats`.
static STARTS: LazyLock<Vec<Ledger>> = LazyLock::new(|| {
    let empty = (FORMATS.oldest..=FORMATS.newest).map(|number| {
        let mut ledger = Ledger::at_start_of_log();
        ledger.apply(activate(number), &mut Vec::new());
        ledger
    });
    let releases = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/formats")).unwrap();
    let mut grids =
        Vec::from_iter(releases.map(|it| it.unwrap().path().join("grid.tar.gz")).filter(|it| it.exists()));
    grids.sort();
    empty.chain(grids.iter().map(|grid| recorded_ledger(grid))).collect()
});

fn recorded_ledger(grid: &Path) -> Ledger {
    let folder = TempFolder::new();
    assert!(
        process::Command::new("tar")
            .arg("-xzf")
            .arg(grid)
            .current_dir(folder.path())
            .status()
            .unwrap()
            .success()
    );
    assay_raft::fuzzing::snapshot_in::<Snapshot>(&folder.path().join("coordinator")).unwrap().0
}

fn activate(format: u32) -> Command {
    Command::Activate(Format::numbered(format).expect("this release has it"))
}

fn run(input: &[u8]) -> bool {
    let (&start, commands) = input.split_first().unwrap_or((&0, &[]));
    let (mut ledger, mut ending) = (STARTS[usize::from(start) % STARTS.len()].clone(), None);
    for command in decode_each::<Command>(commands).filter(|command| tasks_of(command) <= TASKS_MAX) {
        let migration = (ledger.format() < 4 && is_new_in_format_4(&command)).then(|| activate(4));
        for command in migration.into_iter().chain([command]) {
            ledger.apply(command, &mut Vec::new());
            ledger.assert_invariants();
        }
        if let Some(job) = ledger.job(JOB) {
            assert!(ending.is_none() || ending == job.ending, "a job's ending has changed");
            ending.clone_from(&job.ending);
        }
    }
    for format in 4..=FORMATS.newest {
        ledger.apply(activate(format), &mut Vec::new());
        let (room, snapshot) = (ledger.room(), encode(&Snapshot(ledger)));
        ledger = postcard::from_bytes::<Snapshot>(&snapshot).expect("a snapshot loads").0;
        ledger.assert_invariants();
        assert!(encode(&Snapshot(ledger.clone())) == snapshot && ledger.room() == room);
    }
    ending.is_some()
}

fn tasks_of(command: &Command) -> u64 {
    match command {
        Command::Submit(submission) => submission.pipeline.task_count(),
        Command::Order(order) => match &order.action {
            Action::Submit(submission) => submission.pipeline.task_count(),
            _ => 0,
        },
        _ => 0,
    }
}

/// Whether it is about room or datasets. A leader migrates an earlier ledger before it logs such a command.
fn is_new_in_format_4(command: &Command) -> bool {
    match command {
        Command::Order(order) => matches!(order.action, Action::Begin(..)),
        _ => matches!(command, Command::Begin(..) | Command::Measured(_) | Command::Grow { .. }),
    }
}

fn seeds() -> Vec<Vec<u8>> {
    let (id, account) = (Hash([9; 32]), || "3".to_owned());
    let request = AccountRequest {
        name: account(),
        team: None,
        note: String::new(),
        address: [10, 0, 0, 1].into(),
        at: 1,
    };
    let others = [
        Command::SignUp(SignUp::Request(id, request.into())),
        Command::SignUp(SignUp::Approve(vec![id])),
        Command::Admin(Admin::Suspend { account: account() }),
        Command::Admin(Admin::Pardon { account: account(), convictions: 9, suspensions: 1 }),
        Command::Admin(Admin::RevokeInvitation(id)),
        Command::SetQuota { owner: "ada".into(), quota: Default::default() },
        Command::Charge { upload: JOB, piece: PieceRef::of(b"one") },
        Command::SetRetention(None),
        Command::Expire { now: 1 << 30 },
        Command::Delete(JOB),
    ];
    let logs = Vec::from_iter(coordinator::logs().map(|log| [&log[..], &others].concat()));
    let mut seeds = Vec::new();
    for (start, ledger) in (0..).zip(STARTS.iter()) {
        // The draws of auditors in those logs do not fit a ledger that has accounts already, so a job may never end there.
        let end = ledger.members().accounts().next().map(|_| Command::Fail {
            job: JOB,
            reason: "cancelled".into(),
            at: 1,
        });
        for log in logs.iter().chain([&datasets::log(ledger)]) {
            seeds.push([start].into_iter().chain(log.iter().chain(&end).flat_map(encode)).collect());
        }
    }
    seeds
}
