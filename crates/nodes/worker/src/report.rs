//! What `worker status` and the local page show.

use std::fmt;

use assay_commitment::NodeId;
use assay_dataflow::JobId;
use assay_program::Catalog;
use assay_protocol::{AttemptKind, Credit};
use assay_runner::{RunnerStatus, RunningAttempt};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::{data_usage::Month, settings::Settings};

/// All that a volunteer may want to know about their worker.
#[derive(Clone, Serialize, Deserialize)]
pub struct StatusReport {
    /// `None` unless it is connected, or trying to be.
    pub id: Option<NodeId>,
    /// The release of the program that made this report.
    #[serde(default)]
    pub release: String,
    pub state: WorkerState,
    /// The state in words.
    pub summary: String,
    pub jobs: Vec<ActiveJob>,
    pub settings: Settings,
    pub month: Month,
    /// `None` if no coordinator has ever said.
    pub credit: Option<Credit>,
    /// Whether a coordinator answered when the credit was last asked for.
    pub is_credit_current: bool,
    /// What is being done about it, if this release is too old for the grid.
    #[serde(default)]
    pub update: Option<String>,
    /// Why the proxy does not lead to the grid, while nothing else does either.
    #[serde(default)]
    pub proxy_trouble: Option<String>,
    /// Why the grid refused a code that was given while an earlier one worked.
    #[serde(default)]
    pub new_code_refused: Option<String>,
    #[serde(flatten)]
    pub status: RunnerStatus,
}

/// A job that the worker has tasks of, in words for a volunteer.
#[derive(Clone, Serialize, Deserialize)]
pub struct ActiveJob {
    pub id: JobId,
    /// What its submitter called it.
    pub name: Option<String>,
    /// What its program computes.
    pub purpose: Option<String>,
    pub tasks: Vec<String>,
}

/// What the worker is doing, or why it is not computing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum WorkerState {
    Starting,
    Running,
    Paused,
    OutOfHours,
    OnBattery,
    PcBusy,
    /// The rest of the month's data is kept for serving what it holds.
    DataLow,
    DataCapReached,
    NeedsInvitation,
    /// The grid has turned it away, or it could not start. [`RunnerStatus::offline`] says why.
    Blocked,
    Leaving,
    Stopped,
    /// About to restart as a newer release.
    Updating,
}

impl StatusReport {
    /// A report without credit. A worker that is not connected has no `status`.
    pub fn new(state: WorkerState, settings: Settings, month: Month, status: Option<RunnerStatus>) -> Self {
        let status = status.unwrap_or_else(|| offline("it is not connected"));
        let summary = summarize(state, &settings, &month, &status);
        Self {
            id: None,
            release: assay_runner::release(),
            state,
            summary,
            jobs: Vec::new(),
            settings,
            month,
            credit: None,
            is_credit_current: false,
            update: None,
            proxy_trouble: None,
            new_code_refused: None,
            status,
        }
    }

    /// Why the last try to reach the grid failed. It is often a library's text, so the summary leaves it out.
    pub fn last_try(&self) -> Option<String> {
        let is_trying = self.state == WorkerState::Running && self.status.incompatible.is_none();
        let why = self.status.offline.as_ref().filter(|_| is_trying)?;
        Some(match &self.proxy_trouble {
            Some(trouble) if !why.contains(trouble) => format!("{trouble} ({why})"),
            _ => why.clone(),
        })
    }

    /// Whether another invitation is what it lacks. None lifts a suspension, or mends the PC. A coordinator gives its
    /// reason only as text.
    pub fn wants_invitation(&self) -> bool {
        let blames_invitation = self.status.offline.as_ref().is_some_and(|why| why.contains("invitation"));
        self.state == WorkerState::NeedsInvitation || self.state == WorkerState::Blocked && blames_invitation
    }
}

/// The status of a worker that is not connected, for this reason.
pub fn offline(why: &str) -> RunnerStatus {
    RunnerStatus { offline: Some(why.to_owned()), ..RunnerStatus::default() }
}

fn summarize(state: WorkerState, settings: &Settings, month: &Month, status: &RunnerStatus) -> String {
    let why_offline = status.offline.as_deref();
    let reason = match (state, why_offline) {
        (WorkerState::Starting, _) => "Starting".into(),
        (WorkerState::Running, Some(why)) if status.incompatible.is_some() => {
            format!("Waiting, because {why}")
        }
        (WorkerState::Running, Some(_)) => "Trying to reach the grid".into(),
        (WorkerState::Running, None)
            if status.attempts.is_empty() && status.disk_bytes >= settings.disk.0 =>
        {
            format!("Connected, but its limit of {} of disk leaves no room for a task", settings.disk)
        }
        (WorkerState::Running, None) if status.attempts.is_empty() => {
            "Connected, and waiting for work".into()
        }
        (WorkerState::Running, None) => {
            return format!("Working on {}", count(status.attempts.len() as u64, "task"));
        }
        (WorkerState::Paused, _) => "Paused by you".into(),
        (WorkerState::OutOfHours, _) => format!("Paused outside its hours, {}", settings.hours),
        (WorkerState::OnBattery, _) => "Paused while the PC is on battery".into(),
        (WorkerState::PcBusy, _) => "Paused while the PC is busy".into(),
        (WorkerState::DataLow, _) => {
            "Paused, to keep the rest of this month's data for sending results".into()
        }
        (WorkerState::DataCapReached, _) => {
            format!("Offline until {}: this month's data is used up", month.resets_on)
        }
        (WorkerState::NeedsInvitation, _) => "Waiting for an invitation code".into(),
        (WorkerState::Blocked, why) => format!(
            "Cannot work: {}. It tries again within an hour, and at once if you stop it and start it",
            why.unwrap_or_default()
        ),
        (WorkerState::Leaving, _) => {
            return "Passing its results on to other PCs, before it disconnects".into();
        }
        (WorkerState::Stopped, _) => "Stopped".into(),
        (WorkerState::Updating, _) => "Restarting as a newer release".into(),
    };
    match status.attempts.len() {
        0 => reason,
        _ if state == WorkerState::Running => reason,
        tasks => format!("{reason}, but finishing {} first", count(tasks as u64, "task")),
    }
}

impl fmt::Display for StatusReport {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let status = &self.status;
        let advice = match self.state {
            WorkerState::Paused => ". `assay worker resume` goes on",
            WorkerState::Stopped | WorkerState::NeedsInvitation => {
                ". `assay worker` starts it, and opens its page"
            }
            _ => "",
        };
        writeln!(f, "state    {}{advice}", self.summary)?;
        if let Some(why) = self.last_try() {
            writeln!(f, "last try {why}")?;
        }
        self.jobs.iter().try_for_each(|job| write!(f, "{job}"))?;
        if let Some(why) = &self.new_code_refused {
            writeln!(f, "new code {why}")?;
        }
        if let (Some(release), [program, ..]) = (&status.grid_release, &status.missing_programs[..])
            && *release != self.release
        {
            writeln!(
                f,
                "release  the grid runs assay {release}; this one cannot take its jobs of {program}"
            )?;
        }
        if let Some(update) = &self.update {
            let advice = if self.settings.allow_updates {
                ""
            } else {
                ", with `assay worker set --allow-updates yes`"
            };
            writeln!(f, "update   {update}{advice}")?;
        }
        self.write_credit(f)?;
        if let Some(id) = self.id {
            writeln!(f, "so far   {}", totals(status))?;
            writeln!(
                f,
                "holding  {} for other PCs, {}",
                count(status.outputs, "result"),
                size(status.disk_bytes)
            )?;
            writeln!(f, "worker   {id}")?;
        }
        let cap = self.month.cap_bytes.map_or(String::new(), |cap| format!(" of {}", size(cap)));
        let Month { used_bytes, resets_on, .. } = self.month;
        writeln!(
            f,
            "data     {}{cap} used this month; the count starts again on {resets_on}",
            size(used_bytes)
        )?;
        write!(f, "limits   {}", self.settings.describe())
    }
}

impl fmt::Display for ActiveJob {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let name = self.name.as_ref().map_or(String::new(), |name| format!(", \"{}\"", printable(name)));
        writeln!(f, "job      {}{name}", self.id)?;
        self.purpose.iter().chain(&self.tasks).try_for_each(|line| writeln!(f, "         {line}"))
    }
}

impl StatusReport {
    fn write_credit(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Some(Credit { account, points, tasks, bytes, rank, ranked_accounts, team, project }) =
            &self.credit
        else {
            return writeln!(f, "credit   unknown until the grid answers");
        };
        let age = if self.is_credit_current { "" } else { ", when the grid last answered" };
        let (tasks, points) = (count(*tasks, "task"), count(*points, "point"));
        let team = team.as_ref().map_or(String::new(), |team| format!(" of team {team}"));
        writeln!(f, "project  {}", printable(&project.name))?;
        writeln!(f, "         {}", printable(project.description.lines().next().unwrap_or_default()))?;
        let whose = printable(&format!("{account}{team}"));
        writeln!(
            f,
            "credit   {tasks} ({}) in finalized results, worth {points}, for {whose}{age}",
            size(*bytes)
        )?;
        rank.map_or(Ok(()), |rank| writeln!(f, "rank     {rank} of {ranked_accounts}"))
    }
}

/// What the worker has done since it connected.
pub fn totals(status: &RunnerStatus) -> String {
    let (sent, received) = (size(status.sent_bytes), size(status.received_bytes));
    format!("{} done, {sent} sent, {received} received", count(status.finished, "task"))
}

/// The attempts under way, job by job. Like ones share a line.
pub fn active_jobs(status: &RunnerStatus, catalog: &dyn Catalog) -> Vec<ActiveJob> {
    let mut attempts: Vec<_> = status.attempts.iter().collect();
    attempts.sort_by_key(|it| (it.job, it.task.stage, it.kind));
    let job = |attempts: &[&RunningAttempt]| ActiveJob {
        id: attempts[0].job,
        name: None,
        purpose: catalog.purpose(&attempts[0].program).map(str::to_owned),
        tasks: attempts
            .chunk_by(|a, b| (a.task.stage, a.kind) == (b.task.stage, b.kind))
            .map(describe)
            .collect(),
    };
    attempts.chunk_by(|a, b| a.job == b.job).map(job).collect()
}

fn describe(alike: &[&RunningAttempt]) -> String {
    let verb = match alike[0].kind {
        AttemptKind::Audit => "Double-checking",
        AttemptKind::Restore => "Redoing",
        AttemptKind::Copy => "Copying the results of",
        AttemptKind::Prefetch => "Copying the input of",
        _ => "Working on",
    };
    format!("{verb} {} of the \"{}\" step", count(alike.len() as u64, "task"), printable(&alike[0].stage))
}

/// Names come from other people, and must not be able to send commands to a terminal.
fn printable(text: &str) -> String {
    text.replace(char::is_control, " ")
}

fn count(number: u64, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

fn size(bytes: u64) -> impl fmt::Display {
    ByteSize(bytes).display().si()
}
