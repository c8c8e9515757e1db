//! What `worker status` shows.

use std::fmt;

use assay_commit::NodeId;
use assay_protocol::{Credit, Duty};
use assay_runner::{Activity, Status};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

const ATTEMPTS_SHOWN_MAX: usize = 8;

#[derive(Serialize, Deserialize)]
pub struct Report {
    pub id: NodeId,
    pub state: State,
    pub limits: String,
    /// `None` if no coordinator could say.
    pub credit: Option<Credit>,
    #[serde(flatten)]
    pub status: Status,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    Running,
    Paused,
    OutOfHours,
    Leaving,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (status, size) = (&self.status, |bytes| ByteSize(bytes).display().si());
        let doing = match (self.state, &status.offline) {
            (State::Paused, _) => "paused; `assay worker resume` goes on".into(),
            (State::OutOfHours, _) => "resting until its hours begin".into(),
            (State::Leaving, _) => "handing over what it holds".into(),
            (State::Running, Some(why)) if status.incompatible.is_some() => format!("waiting, because {why}"),
            (State::Running, Some(why)) => format!("looking for a coordinator ({why})"),
            (State::Running, None) if status.attempts.is_empty() => "waiting for work".into(),
            (State::Running, None) => "working".to_owned(),
        };
        writeln!(f, "worker   {}", self.id)?;
        writeln!(f, "state    {doing}")?;
        for Activity { job, stage, task, duty } in status.attempts.iter().take(ATTEMPTS_SHOWN_MAX) {
            writeln!(f, "         {} {stage} task {} of job {job}", verb(duty), task.index)?;
        }
        if status.attempts.len() > ATTEMPTS_SHOWN_MAX {
            writeln!(f, "         and {} more", status.attempts.len() - ATTEMPTS_SHOWN_MAX)?;
        }
        if let (Some(release), [program, ..]) = (&status.grid_release, &status.missing_programs[..]) {
            writeln!(
                f,
                "release  the grid runs assay {release}; this one cannot take its jobs of {program}"
            )?;
        }
        writeln!(f, "holding  {} outputs, {}", status.outputs, size(status.disk_bytes))?;
        let (sent, received) = (size(status.sent_bytes), size(status.received_bytes));
        writeln!(f, "so far   {} tasks done, {sent} sent, {received} received", status.finished)?;
        match &self.credit {
            Some(Credit { account, tasks, bytes, .. }) => {
                writeln!(f, "credit   {tasks} tasks ({}) in finalized results, for {account}", size(*bytes))?;
            }
            None => writeln!(f, "credit   unknown until a coordinator answers")?,
        }
        write!(f, "limits   {}", self.limits)
    }
}

fn verb(duty: &Duty) -> &'static str {
    match duty {
        Duty::Audit => "auditing",
        Duty::Restore => "restoring",
        Duty::Copy => "copying",
        _ => "running",
    }
}
