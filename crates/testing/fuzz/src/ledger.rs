//! The replicated log's entries. Every coordinator applies each of them, and again after each restart.

use assay_commitment::{Hash, PieceRef};
use assay_ledger::{AccountRequest, Admin, Command, Ledger, SignUp};

use crate::{
    FuzzTarget,
    coordinator::{self, JOB},
    decode_each, encode,
};

/// The ledger takes time and memory in proportion to a job's tasks, and allows four million.
const TASKS_MAX: u64 = 1000;

/// Any list of commands, also those that no correct leader would propose. The ledger must not panic, must never change
/// how a job has ended, and must come back from its snapshot as it was.
pub const COMMANDS: FuzzTarget = FuzzTarget { name: "ledger", run, seeds };

fn run(input: &[u8]) -> bool {
    let (mut ledger, mut ending) = (Ledger::default(), None);
    for command in decode_each::<Command>(input) {
        if matches!(&command, Command::Submit(submission) if submission.pipeline.task_count() > TASKS_MAX) {
            continue;
        }
        ledger.apply(command, &mut Vec::new());
        if let Some(job) = ledger.job(JOB) {
            assert!(ending.is_none() || ending == job.ending, "a job's ending has changed");
            ending.clone_from(&job.ending);
        }
    }
    let snapshot = encode(&ledger);
    assert!(encode(&postcard::from_bytes::<Ledger>(&snapshot).expect("a snapshot loads")) == snapshot);
    ending.is_some()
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
    coordinator::logs().map(|log| log.iter().chain(&others).flat_map(encode).collect()).collect()
}
