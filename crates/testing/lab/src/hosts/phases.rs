//! Where a job's time went, as Markdown tables: when each stage finished, what the machines did meanwhile, and how the last
//! tasks differed from the others.

use std::{collections::BTreeMap, fmt::Write, ops::Range};

use assay_api::{JobProfile, Milestones, TaskProfile};

use super::{
    record::NodeUsage,
    timeline::{GatheredLogs, growth},
};
use crate::{Role, cluster::bytes_per_second};

/// A worker that has a task waits, while it uses less than this share of a core and of its downlink.
const WAITING_BELOW: f64 = 0.05;

pub fn tables(logs: &GatheredLogs, profile: &JobProfile) -> String {
    let status = logs.progress.iter().find_map(|line| line.status.as_ref());
    let acknowledged = status.map_or(0.0, |status| status.submitted_at as f64 - logs.began);
    let time = |seconds: i64| acknowledged + seconds as f64;

    let mut text = String::from(
        "| Stage | Tasks | First output: half, 90%, all, s | Last run or check: half, 90%, all, s |\n|---|---|---|---|\n",
    );
    let cell =
        |it: Milestones| [it.half_s, it.most_s, it.all_s].map(|it| format!("{:.0}", time(it))).join(", ");
    let begun = || profile.stages.iter().filter(|stage| stage.timed > 0);
    for it in begun() {
        let _ = writeln!(
            text,
            "| {} | {} | {} | {} |",
            it.name,
            it.tasks,
            cell(it.first_output),
            cell(it.finished)
        );
    }

    let mut ends =
        vec![(acknowledged, "the acknowledgement".to_owned()), (logs.seconds, "the end".to_owned())];
    for stage in begun().take(2) {
        ends.push((time(stage.first_output.most_s), format!("90% of {} had an output", stage.name)));
    }
    ends.extend(
        begun().nth(1).map(|it| (time(it.finished.most_s), format!("90% of {} was checked", it.name))),
    );
    ends.sort_by(|a, b| a.0.total_cmp(&b.0));
    text += "\n| Until | s | Notaries in; out, Mbit/s | Their hosts' cores; disk wait | Workers: computing; sending; receiving \
             | Waiting with a task; with none | Their hosts' cores; disk wait |\n|---|---|---|---|---|---|---|\n";
    let mut from = 0.0;
    for (to, name) in ends {
        let _ = writeln!(text, "| {name} | {to:.0} | {} |", machines(logs, from..to));
        from = to;
    }

    text += "\n| Tasks | Runs each | Queueing, s: median, p99 | Fetching | Computing | Checking |\n|---|---|---|---|---|---|\n";
    // Later stages may share a name, and are tiny.
    for stage in begun().take(3) {
        let tasks = profile.tasks.iter().filter(|task| task.stage == stage.name);
        let (first, last): (Vec<_>, Vec<_>) =
            tasks.partition(|task| task.finished_s <= stage.finished.most_s);
        for (which, tasks) in
            [("first 90%", first), ("last tenth", last)].iter().filter(|it| !it.1.is_empty())
        {
            let _ = writeln!(text, "| {}, the {which} | {} |", stage.name, task_times(tasks));
        }
    }
    text
}

fn task_times(tasks: &[&TaskProfile]) -> String {
    let spread = |part: fn(&TaskProfile) -> f64| {
        let mut times: Vec<_> = tasks.iter().map(|task| part(task)).collect();
        times.sort_by(f64::total_cmp);
        format!("{:.1}, {:.1}", times[times.len() / 2], times[times.len() * 99 / 100])
    };
    format!(
        "{:.2} | {} | {} | {} | {}",
        tasks.iter().map(|task| f64::from(task.runs)).sum::<f64>() / tasks.len() as f64,
        spread(|it| it.times.queueing_s),
        spread(|it| it.times.fetching_s),
        spread(|it| it.times.computing_s),
        spread(|it| it.times.sealing_s),
    )
}

/// What one worker did between two readings.
struct Interval<'a> {
    seconds: f64,
    before: &'a NodeUsage,
    after: &'a NodeUsage,
}

impl Interval<'_> {
    /// A total that falls is that of a worker which has restarted.
    fn growth(&self, total: fn(&NodeUsage) -> u64) -> f64 {
        total(self.after).saturating_sub(total(self.before)) as f64
    }

    fn computing_s(&self) -> f64 {
        (self.after.cpu_seconds - self.before.cpu_seconds).max(0.0)
    }

    /// How long the bytes would take at the line's full rate.
    fn sending_s(&self) -> f64 {
        self.after
            .link
            .map_or(0.0, |line| self.growth(|it| it.traffic.sent_bytes) / bytes_per_second(line.up_mbit))
    }

    fn receiving_s(&self) -> f64 {
        let bytes = self.growth(|it| it.traffic.received_bytes);
        self.after.link.map_or(0.0, |line| bytes / bytes_per_second(line.down_mbit))
    }

    fn has_task(&self) -> bool {
        !self.after.traffic.attempts.is_empty()
    }

    fn is_waiting(&self) -> bool {
        self.has_task() && self.computing_s().max(self.receiving_s()) < WAITING_BELOW * self.seconds
    }
}

/// All workers' intervals that ended in `period`.
fn intervals<'a>(logs: &'a GatheredLogs, period: &Range<f64>) -> Vec<Interval<'a>> {
    let pairs =
        logs.hosts.iter().flat_map(|lines| lines.windows(2)).filter(|pair| period.contains(&pair[1].time));
    let of_host = pairs.flat_map(|pair| {
        let earlier: BTreeMap<_, _> = pair[0].nodes.iter().map(|node| (&node.name, node)).collect();
        pair[1].nodes.iter().filter(|node| node.role == Role::Worker).filter_map(move |after| {
            Some(Interval { seconds: pair[1].time - pair[0].time, before: earlier.get(&after.name)?, after })
        })
    });
    of_host.collect()
}

/// One row's cells. A worker can compute, send and receive at once, so its shares need not add up.
fn machines(logs: &GatheredLogs, period: Range<f64>) -> String {
    let workers = intervals(logs, &period);
    let mbit = |total: fn(&NodeUsage) -> u64| {
        let curves = logs.of_nodes(Role::Notary, |node| total(node) as f64);
        let until = |time| growth(&curves, time, 1)[0];
        (until(period.end) - until(period.start))
            / (period.end - period.start).max(1.0)
            / bytes_per_second(1.0)
    };
    let share = |seconds: &dyn Fn(&Interval) -> f64| {
        percent(workers.iter().map(seconds).sum(), workers.iter().map(|it| it.seconds).sum())
    };
    format!(
        "{:.0}; {:.0} | {} | {}; {}; {} | {}; {} | {}",
        mbit(|it| it.traffic.received_bytes + it.traffic.uploaded_bytes),
        mbit(|it| it.traffic.sent_bytes),
        hosts(logs, Role::Notary, &period),
        share(&|it| it.computing_s()),
        share(&|it| it.sending_s()),
        share(&|it| it.receiving_s()),
        share(&|it| if it.is_waiting() { it.seconds } else { 0.0 }),
        share(&|it| if it.has_task() { 0.0 } else { it.seconds }),
        hosts(logs, Role::Worker, &period),
    )
}

/// How busy the cores of the hosts of this role were, and for what share of the time some process waited for a disk.
fn hosts(logs: &GatheredLogs, role: Role, period: &Range<f64>) -> String {
    let (mut all, mut cores, mut disk) = (0.0, 0.0, 0.0);
    for pair in logs.hosts.iter().flat_map(|lines| lines.windows(2)) {
        if period.contains(&pair[1].time) && pair[1].nodes.iter().any(|node| node.role == role) {
            let seconds = pair[1].time - pair[0].time;
            all += seconds;
            cores += pair[1].cores_used * seconds;
            disk += pair[1].disk_wait_seconds - pair[0].disk_wait_seconds;
        }
    }
    format!("{}; {}", percent(cores, all), percent(disk, all))
}

fn percent(part: f64, whole: f64) -> String {
    format!("{:.1}%", if whole > 0.0 { 100.0 * part / whole } else { 0.0 })
}

#[test]
fn a_worker_that_fills_half_its_uplink_and_has_no_task_is_shown_so() {
    let line = |time: f64, sent: u64| {
        serde_json::from_value(serde_json::json!({
            "time": time, "host": "a", "cores_used": 0.25, "sent_bytes": 0, "disk_wait_seconds": time / 10.0,
            "nodes": [{
                "name": "worker-0", "role": "worker", "cpu_seconds": time / 5.0, "peak_rss_bytes": 0, "disk_bytes": 0,
                "sent_bytes": sent, "received_bytes": 0, "messages": 0, "link": {"down_mbit": 80.0, "up_mbit": 8.0},
            }],
        }))
        .unwrap()
    };
    let hosts = vec![vec![line(0.0, 0), line(4.0, 2_000_000), line(8.0, 9_000_000)]];
    let logs = GatheredLogs { seconds: 8.0, began: 0.0, progress: Vec::new(), hosts };
    assert_eq!(
        machines(&logs, 0.0..5.0),
        "0; 0 | 0.0%; 0.0% | 20.0%; 50.0%; 0.0% | 0.0%; 100.0% | 25.0%; 10.0%"
    );
}
