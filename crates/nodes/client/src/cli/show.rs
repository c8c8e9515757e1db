//! Replies as text for people. Tabs separate the cells of a table.

use std::{
    collections::BTreeMap,
    time::{Duration, UNIX_EPOCH},
};

use assay_api::{
    Account, Activity, ApprovedRequest, ClusterStatus, Conviction, DroppedRuns, Evidence, Explanation, Fleet,
    FleetReach, GridSignature, HeldBack, InvitationInfo, IssuedInvitation, JobInput, JobStatus, NodeHealth,
    NodeState, OnlineWorker, PendingRequest, RemainingRisk, Room, SignedReceipt, StoreHealth, TokenInfo,
    numeric_params,
};
use assay_program::{InputSummary, shown_name};
use assay_protocol::Project;
use indicatif::{DecimalBytes, HumanBytes, HumanCount};

use super::{output::count, risk};
use crate::Verified;

/// `result verify` names this many of a job's input files. The receipt has them all.
const INPUTS_SHOWN_MAX: usize = 10;
/// The last second that can be written as a date: the end of the year 9999.
const UNIX_TIME_MAX: u64 = 253_402_300_799;

fn time(unix: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(unix.min(UNIX_TIME_MAX))).to_string()
}

pub fn table<T>(heading: &str, rows: &[T], when_empty: &str, row: impl Fn(&T) -> String) -> String {
    if rows.is_empty() {
        return when_empty.into();
    }
    rows.iter().map(row).fold(heading.into(), |text: String, row| text + "\n" + &row)
}

pub fn headline(status: &JobStatus) -> String {
    let JobStatus { id, phase, .. } = status;
    match (status.root, &status.failure) {
        (Some(root), _) if status.deleted => {
            format!("Job {id} was finalized, and its result has been deleted.\nroot {root}")
        }
        (Some(root), _) if status.activity.data_lost => format!(
            "Job {id} is finalized, but its DATA IS LOST: no notary has a copy of some of its files. Restore a \
             notary from a backup, or submit the job again.\nroot {root}"
        ),
        (Some(root), _) => {
            let expiry =
                status.activity.expires_at.map(|due| format!(" Its result is kept until {}.", time(due)));
            format!("Job {id} is finalized.{}\nroot {root}", expiry.unwrap_or_default())
        }
        (_, Some(why)) if status.dataset_deleted => {
            format!("Job {id} {}\nIts dataset has since been deleted, or has expired.", failure(why))
        }
        (_, Some(why)) => format!("Job {id} {}", failure(why)),
        _ => {
            let state = format!(
                "Job {id} is {}: {}; {}.",
                phase.name(),
                progress_and_eta(&status.activity),
                runs_and_workers(status)
            );
            [vec![state], status.activity.warnings()].concat().join("\n")
        }
    }
}

/// What became of a job without a result, to follow its id in a sentence.
pub fn failure(why: &str) -> String {
    if why == JobStatus::CANCELLED { "was cancelled.".into() } else { format!("failed: {why}") }
}

/// A program as its users know it: "k-mer count, k=31 min_count=2".
fn program(name: &str, params: &BTreeMap<String, u64>) -> String {
    let params: Vec<_> = params.iter().map(|(name, value)| format!("{name}={value}")).collect();
    match name {
        assay_tidewater::NAME => format!("k-mer count, {}", params.join(" ")),
        assay_sandbox::NAME => "own pipeline".into(),
        other => other.into(),
    }
}

/// "a.fq.gz and 7 more", without the folder.
pub fn input(JobInput { files, first_file }: &JobInput) -> String {
    let first = first_file.as_deref().and_then(|path| path.rsplit(['/', '\\']).next()).unwrap_or("-");
    let first = shown_name(first);
    if *files > 1 { format!("{first} and {} more", HumanCount(files - 1)) } else { first }
}

/// "73 files", or "1 of 73 files".
pub fn share_of_files(files: usize, signed: &SignedReceipt) -> String {
    let all = count(signed.files.len() as u64, "file");
    if files < signed.files.len() { format!("{} of {all}", HumanCount(files as u64)) } else { all }
}

/// "42% done, about 3 min left".
pub fn progress_and_eta(activity: &Activity) -> String {
    let left = activity
        .eta_s
        .map_or("time left unknown".into(), |eta_s| format!("about {} left", rough_time(eta_s)));
    activity.work_done_percent.map_or(left.clone(), |percent| format!("{percent}% done, {left}"))
}

/// An estimate, with no more digits than it deserves.
pub(crate) fn rough_time(seconds: u64) -> String {
    match seconds {
        ..120 => format!("{seconds} s"),
        120..7200 => format!("{:.0} min", seconds as f64 / 60.0),
        _ => format!("{:.1} h", seconds as f64 / 3600.0),
    }
}

pub fn runs_and_workers(JobStatus { activity, .. }: &JobStatus) -> String {
    format!(
        "{} under way, {} online",
        count(activity.running, "run"),
        count(activity.workers_online, "worker")
    )
}

pub fn checks(JobStatus { progress, convicted, .. }: &JobStatus) -> String {
    let (audits, recomputed) = (count(progress.audits, "audit"), HumanCount(progress.recomputed));
    format!("{audits}, {} convicted, {recomputed} recomputed", convicted.len())
}

pub fn status(status: &JobStatus) -> String {
    let stages: Vec<_> = status.stages.iter().zip(&status.activity.stages).collect();
    let stages = table("STAGE\tTASKS\tDONE\tVERIFIED\tRECOMPUTED", &stages, "", |(stage, now)| {
        let figures = [stage.tasks, stage.committed, now.proven, stage.recomputed];
        format!("{}\t{}", stage.name, figures.map(|figure| HumanCount(figure.into()).to_string()).join("\t"))
    });
    let progress = status.progress;
    let (runs, notary_runs) = (count(progress.runs, "run"), count(progress.notary_runs, "notary run"));
    let (checks, regenerated) = (checks(status), HumanCount(progress.regenerated));
    let mut about = format!(
        "name\t{}\nowner\t{}\nprogram\t{}\ninput\t{}",
        status.name.as_deref().unwrap_or("-"),
        status.owner,
        program(&status.program, &status.params),
        input(&status.input)
    );
    if let Some(dataset) = status.dataset.filter(|_| !status.dataset_deleted) {
        let alarm = if status.activity.dataset_lost { " (DATA IS LOST)" } else { "" };
        about += &format!("\nkept as\tdataset:{dataset}{alarm}");
    }
    if !status.parents.is_empty() {
        about += &format!("\nreads\t{}", count(status.parents.len() as u64, "earlier result"));
    }
    if status.stated_sound {
        about += &format!("\nassumes\t{}", RemainingRisk::STATED_SOUND);
    }
    if status.trusted_pipe {
        about += &format!("\nassumes\t{}", RemainingRisk::TRUSTED_PIPE);
    }
    if status.collusion_risk > 0.0 {
        about += &format!("\nrisk of collusion\t{}", risk::chance(status.collusion_risk));
    }
    format!(
        "{}\n\n{about}\n\n{stages}\n\n{runs}, {notary_runs}, {checks}, {regenerated} regenerated{}",
        headline(status),
        dropped_runs(status.activity.dropped)
    )
}

/// A further line, if there were any.
pub fn dropped_runs(DroppedRuns { runs, milliseconds }: DroppedRuns) -> String {
    if runs == 0 {
        return String::new();
    }
    let (runs, time) = (count(runs, "more run"), rough_time(milliseconds.div_ceil(1000)));
    format!("\n{runs} began and gave no answer that was used, in {time} altogether.")
}

pub fn jobs(jobs: &[JobStatus]) -> String {
    let none = "There are no jobs yet. Start one with: assay job submit READS...";
    table("JOB\tNAME\tOWNER\tSUBMITTED\tPROGRAM\tINPUT\tPHASE\tROOT", jobs, none, |job| {
        let JobStatus { id, owner, .. } = job;
        let root = job.root.map_or("-".into(), |root| format!("{root:.12}"));
        let root = if job.activity.data_lost { root + " (DATA IS LOST)" } else { root };
        let (name, when) = (job.name.as_deref().unwrap_or("-"), time(job.submitted_at));
        let (program, input) = (program(&job.program, &job.params), input(&job.input));
        format!("{id}\t{name}\t{owner}\t{when}\t{program}\t{input}\t{}\t{root}", phase(job))
    })
}

fn phase(job: &JobStatus) -> String {
    match job.failure.as_deref() {
        _ if job.deleted => "deleted".into(),
        Some(JobStatus::CANCELLED) => JobStatus::CANCELLED.into(),
        _ => match job.activity.work_done_percent.filter(|_| !job.phase.is_final()) {
            Some(percent) => format!("{} {percent}%", job.phase.name()),
            None => job.phase.name().into(),
        },
    }
}

pub fn explanation(explanation: &Explanation) -> String {
    let waiting = explanation.waiting_for.iter().map(|reason| format!("\n  - {reason}"));
    let stories = explanation.convictions.iter().map(|taint| format!("\n\n{}", taint.story));
    let inherited = (!explanation.ancestors.is_empty())
        .then(|| format!("\n\n{}", risk::rows(&explanation.risk, &explanation.ancestors).trim_end()));
    let held_back = explanation.held_back.map(|HeldBack { reason, behind }| {
        let behind = behind.map_or_else(String::new, |job| format!(", of which {job} has the turn"));
        format!(" It is held back, and waits for {}{behind}.", reason.describe())
    });
    [explanation.headline.clone()]
        .into_iter()
        .chain(held_back)
        .chain(waiting)
        .chain(stories)
        .chain(inherited)
        .collect()
}

/// Only the parts reach the grid, and an import's summaries pass through the client too.
const UNCHECKED_INPUTS: &str = "The files' names, sizes and checksums are the submitter's word. To check them, run `assay reference` on the files.";

/// What `result verify` prints. It names the program and the risk, since a user's pipeline can write files that look
/// like any other program's.
pub fn receipt(verified: &Verified) -> String {
    let SignedReceipt { receipt, ancestors, by: GridSignature { grid_key, .. }, .. } = &verified.receipt;
    let stages = receipt.stages.iter().map(|stage| format!("  {}\t{}\n", stage.name, stage.proven_by));
    let program_files = receipt
        .program_files
        .iter()
        .map(|file| format!("  \t{}: SHA-256 {}\n", shown_name(&file.name), file.sha256));
    format!(
        "Verified: {}, exactly as job {} was finalized.\n\
         root (result checksum)\t{}\nprogram\t{} version {}: {}\n{}input\t{}  \t{UNCHECKED_INPUTS}\ngrid key\t{grid_key}\nconvictions\t{}\nchecked by\t\n{}{}",
        share_of_files(verified.files, &verified.receipt),
        receipt.job,
        receipt.root,
        receipt.program.name,
        receipt.program.version,
        program(&receipt.program.name, &numeric_params(&receipt.program)),
        program_files.collect::<String>(),
        input_files(&receipt.inputs),
        receipt.convictions.len(),
        stages.collect::<String>(),
        risk::rows(&receipt.shown_risk(), ancestors),
    )
}

/// A line for each file. A path has no tab after it, so that a long one does not widen the table.
fn input_files(inputs: &[InputSummary]) -> String {
    let line = |file: &InputSummary| {
        let sha256 = file.sha256.map_or(String::new(), |sha256| format!(", SHA-256 {sha256}"));
        format!(
            "  \t{}: {}, {}{sha256}\n",
            shown_name(&file.name),
            count(file.bytes, "byte"),
            count(file.records, "record")
        )
    };
    let mut lines: String = inputs.iter().take(INPUTS_SHOWN_MAX).map(line).collect();
    if inputs.len() > INPUTS_SHOWN_MAX {
        lines += &format!(
            "  \tand {}, named in receipt.json\n",
            count((inputs.len() - INPUTS_SHOWN_MAX) as u64, "more file")
        );
    }
    lines.trim_start().into()
}

pub fn cluster(cluster: &ClusterStatus) -> String {
    let ClusterStatus { grid_key, coordinators, notaries, fleet, store, .. } = cluster;
    let nodes: Vec<&NodeHealth> = coordinators.iter().chain(notaries).collect();
    let newest = nodes.iter().filter_map(|node| node.revision).max();
    let nodes = table("NODE\tURL\tRELEASE\tSTATE", &nodes, "", |node| {
        let state = match node.state {
            NodeState::Leader => "leader",
            NodeState::Ready => "ready",
            NodeState::VotesOnly => "votes only",
            NodeState::NotReady => "not ready",
            NodeState::Unreachable => "unreachable",
            NodeState::Unknown => "unknown",
        };
        let detail = node.detail.as_ref().map_or(String::new(), |detail| format!(": {detail}"));
        let release = node.build.as_ref().map_or("?", |build| &build.release);
        let draining = if node.draining { " (draining)" } else { "" };
        let is_rival =
            |other: &&NodeHealth| other.revision == newest && other.revision_id != node.revision_id;
        let behind = match node.revision {
            Some(_) if node.revision < newest => " (old settings)",
            Some(_) if nodes.iter().any(is_rival) => " (settings from two different folders)",
            _ => "",
        };
        format!("{}\t{}\t{release}\t{state}{draining}{behind}{detail}", node.name, node.url)
    });
    let [workers, cores, accounts] =
        [count(fleet.workers, "worker"), count(fleet.cores, "core"), count(fleet.accounts, "account")];
    let mut store =
        store.map_or(String::new(), store_health) + &super::backup::describe(cluster.backup.as_ref());
    store.extend((!cluster.stale).then(|| describe_room(cluster.room)));
    if !cluster.forgotten_jobs.is_empty() {
        let ids: Vec<_> = cluster.forgotten_jobs.iter().map(ToString::to_string).collect();
        store += &format!(
            "The store has files of jobs that the ledger has forgotten, such as {}. `assay job delete` frees them.\n",
            ids.join(" ")
        );
    }
    if cluster.retention_paused {
        store += &format!("{}\n", RETENTION_PAUSED);
    }
    if cluster.stale {
        let unknown =
            "The format, the room and the workers are unknown: the coordinator that answered is not ready.";
        return format!("{nodes}\n\n{unknown}\n{store}grid key {grid_key}");
    }
    let format = super::activate::describe(cluster);
    let reach = reach(fleet);
    format!(
        "{nodes}\n\n{format}\n{store}{workers} online, with {cores}, from {accounts}\n{reach}grid key {grid_key}"
    )
}

/// Nothing, for a fleet without NATs.
fn reach(fleet: &Fleet) -> String {
    let FleetReach { open, punchable, symmetric, no_udp } = fleet.reach;
    if open == fleet.workers && fleet.forwarded_bytes == 0 {
        return String::new();
    }
    let forwarded = HumanBytes(fleet.forwarded_bytes);
    format!(
        "{open} open, {punchable} behind an easy NAT, {symmetric} behind a symmetric NAT, {no_udp} without UDP; \
         the notaries have forwarded {forwarded} between them\n"
    )
}

fn store_health(
    StoreHealth { all_copies, missing_objects, missing_bytes, lost_jobs, unread_disks, .. }: StoreHealth,
) -> String {
    let mut lines = String::new();
    if lost_jobs > 0 {
        let jobs = count(lost_jobs, "job");
        lines += &format!(
            "DATA IS LOST: no copy is left of some files of {jobs}. `assay job list` and `assay dataset list` show which.\n"
        );
    }
    if all_copies {
        lines += "Every object has all its copies.\n";
    } else if missing_objects > 0 {
        let (objects, bytes) = (count(missing_objects, "object"), HumanBytes(missing_bytes));
        lines += &format!("Copies of {objects} ({bytes}) are missing. Take no disk away.\n");
    } else if unread_disks > 0 {
        let disks = count(unread_disks, "disk");
        lines += &format!("The copies on {disks} are still being read back. Take no disk away.\n");
    } else if lost_jobs > 0 {
        lines += "Take no disk away until those files are restored, or each result or dataset that those lists mark is deleted.\n";
    } else {
        lines += "Not every notary has confirmed its copies. Take no disk away.\n";
    }
    lines
}

/// A single invitation is printed without a table, so that a script can capture it.
pub fn issued_invitations(issued: &[IssuedInvitation]) -> String {
    match issued {
        [only] => only.invitation.clone(),
        _ => table("ACCOUNT\tINVITATION", issued, "", |one| format!("{}\t{}", one.account, one.invitation)),
    }
}

pub fn invitations(invitations: &[InvitationInfo]) -> String {
    let none = "There are no invitations yet. Make one with: assay invitation create ACCOUNT";
    table("NUMBER\tID\tACCOUNT\tWORKERS\tEXPIRES", invitations, none, |invitation| {
        let InvitationInfo { id, number, account, workers, revoked, expires_at } = invitation;
        let end = if *revoked { "revoked".into() } else { expires_at.map_or("never".into(), time) };
        format!("{number}\t{id:.12}\t{account}\t{workers}\t{end}")
    })
}

pub fn accounts(accounts: &[Account]) -> String {
    let none = "There are no accounts yet. Make one with: assay invitation create ACCOUNT";
    table("ACCOUNT\tTEAM\tWORKERS\tPOINTS\tPROVEN TASKS\tOUTPUT\tSTANDING", accounts, none, |account| {
        let Account { name, workers, suspended, points, tasks, bytes, team, anonymous } = account;
        let (team, anonymous) =
            (team.as_deref().unwrap_or("-"), if *anonymous { " (anonymous)" } else { "" });
        let standing = if *suspended { "suspended" } else { "good" };
        format!(
            "{name}{anonymous}\t{team}\t{workers}\t{}\t{}\t{}\t{standing}",
            HumanCount(*points),
            HumanCount(*tasks),
            HumanBytes(*bytes)
        )
    })
}

/// The count for each release comes last, where it is still on the screen after 25,000 rows.
pub fn workers(workers: &[OnlineWorker]) -> String {
    let heading = "WORKER\tACCOUNT\tRELEASE\tPLATFORM\tCORES\tCOORDINATOR\tCONNECTED";
    let rows = table(heading, workers, "No worker is online.", |worker| {
        let OnlineWorker { id, account, release, platform, cores, coordinator, connected_at, .. } = worker;
        let cores = if *cores == 0 { "paused".into() } else { cores.to_string() };
        format!("{id:.12}\t{account}\t{release}\t{platform}\t{cores}\t{coordinator}\t{}", time(*connected_at))
    });
    let mut releases = BTreeMap::<_, u64>::new();
    workers.iter().for_each(|worker| *releases.entry(&worker.release).or_default() += 1);
    let totals =
        releases.iter().map(|(release, &on_it)| format!("\n{} on {release}", count(on_it, "worker")));
    format!("{rows}\n{}", totals.collect::<String>())
}

pub fn project(Project { name, description, website, releases, sign_up_open }: &Project) -> String {
    let [website, releases] = [website, releases].map(|url| url.as_deref().unwrap_or("-"));
    let sign_up = if *sign_up_open { "open" } else { "closed" };
    format!("name\t{name}\nwebsite\t{website}\nreleases\t{releases}\nsign-up\t{sign_up}\n\n{description}")
}

pub fn account_requests(requests: &[PendingRequest]) -> String {
    let heading = "ID\tREQUESTED\tADDRESS\tITS ACCOUNTS\tNAME\tTEAM\tNOTE";
    table(heading, requests, "No request is pending.", |request| {
        let PendingRequest { id, name, team, note, address, approved_from_address, requested_at } = request;
        let (when, team) = (time(*requested_at), team.as_deref().unwrap_or("-"));
        format!("{id:.12}\t{when}\t{address}\t{approved_from_address}\t{name}\t{team}\t{note}")
    })
}

pub fn approved_requests(approved: &[ApprovedRequest]) -> String {
    table("APPROVED\tACCOUNT", approved, "No request was approved.", |one| {
        format!("{:.12}\t{}", one.id, one.account)
    })
}

pub fn convictions(convictions: &[Conviction]) -> String {
    table("WHEN\tWORKER\tACCOUNT\tJOB\tTASK\tCAUGHT BY", convictions, "Nobody has been convicted.", |one| {
        let Conviction { account, evidence: Evidence { worker, job, stage, task, caught_by, at, .. } } = one;
        format!("{}\t{worker:.12}\t{account}\t{job}\t{stage} {task}\t{caught_by}", time(*at))
    })
}

pub fn tokens(tokens: &[TokenInfo]) -> String {
    let none = "There is only the root token. Make another with: assay token create NAME";
    table("ID\tNAME\tSCOPE", tokens, none, |TokenInfo { id, name, scope, revoked }| {
        format!("{id:.12}\t{name}\t{}{}", scope.name(), if *revoked { " (revoked)" } else { "" })
    })
}

/// A line for `cluster status`.
pub(super) fn describe_room(Room { kept_bytes, granted_bytes, free_bytes }: Room) -> String {
    let free = match free_bytes {
        None => "no limit".to_owned(),
        Some(free @ 0..) => format!("{} free", DecimalBytes(free.unsigned_abs())),
        Some(free) => format!("{} lacking", DecimalBytes(free.unsigned_abs())),
    };
    format!("room: {} kept, {} granted, {free}\n", DecimalBytes(kept_bytes), DecimalBytes(granted_bytes))
}

pub(super) const RETENTION_PAUSED: &str = "No result expires, and no upload, until you run `assay cluster confirm`: the grid has \
    started cold. If it was restored, first set the retention period and publish results again, as they were since the backup.";

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn running_job() -> JobStatus {
        let stage = |name, tasks, committed| json!({ "name": name, "tasks": tasks, "committed": committed, "recomputed": 3, "convictions": 0 });
        let now = |proven| assay_api::StageActivity { proven, ..Default::default() };
        let status = json!({
            "name": "Estuary survey", "owner": "marine-lab", "params": { "k": 31, "min_count": 2 },
            "input": { "files": 8, "first_file": "reads/run7-1.fq.gz" },
            "id": "00000000000a55a7", "phase": "running", "program": "tidewater", "submitted_at": 1_800_000_000,
            "progress": {
                "tasks": 396_000, "committed": 123_456, "runs": 130_000, "audits": 6_538,
                "recomputed": 6, "regenerated": 40, "notary_runs": 1,
            },
            "stages": [stage("shuffle", 2_000, 2_000), stage("graph", 394_000, 121_456)],
            "convicted": ["ab".repeat(32)],
            "activity": {
                "workers_online": 25_000, "running": 1, "queued_for_workers": 0, "queued_for_notaries": 0,
                "eta_s": 1_500, "work_done_percent": 71,
                "stages": [now(1_990), now(100_000)],
            },
        });
        serde_json::from_value(status).unwrap()
    }

    fn aligned(text: String) -> String {
        let mut table = tabwriter::TabWriter::new(Vec::new());
        std::io::Write::write_all(&mut table, text.as_bytes()).unwrap();
        String::from_utf8(table.into_inner().unwrap()).unwrap()
    }

    #[test]
    fn a_running_job() {
        insta::assert_snapshot!(aligned(status(&running_job())));
    }

    #[test]
    fn a_list_of_jobs() {
        let root = Some(assay_commitment::Hash([0xf6; 32]));
        let finalized =
            JobStatus { phase: assay_api::Phase::Finalized, root, submitted_at: u64::MAX, ..running_job() };
        insta::assert_snapshot!(aligned(jobs(&[running_job(), finalized])));
    }
}
