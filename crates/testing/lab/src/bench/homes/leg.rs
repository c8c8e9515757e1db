//! One job on a fresh grid of homes, from the start of `job submit` until it is final, and its figures.

use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use assay_api::{Acknowledged, JobStatus};
use assay_client::Client;
use assay_sim::{
    WireOverhead,
    roofline::{Links, Roofline},
};
use serde_json::{Value, json};

use super::{
    Options, Setup, commons::LinkUse, delay::TOLERANCE, grid::Grid, internet::Queued, namespace::Namespace,
    starvation::Trial, timeline::Timeline,
};
use crate::{
    Churn,
    bench::{
        dataset::Dataset,
        leg::{Payload, copy_files},
        timeline::StageTimes,
        workload::Cost,
    },
    cluster::cores,
    liar::Collusion,
    waiting::{block_on, pause},
};

const WATCH: Duration = Duration::from_millis(100);
/// The machine was the limit if its cores were this busy in this share of the seconds.
const BUSY: (f64, f64) = (0.9, 0.1);
/// Or if it delayed this share of the packets for too long.
const MISHANDLED_SHARE_MAX: f64 = 0.02;
/// Over a shorter time, the timing of the lines would count as the start of the shuffle.
const ROOFLINE_SECONDS: usize = 5;

pub struct Leg<'a> {
    pub name: &'a str,
    pub options: &'a Options,
    pub dataset: &'a Dataset,
    pub setup: Setup<'a>,
    pub churn: Option<Churn>,
}

/// What the client's thread has seen, and when.
enum Seen {
    Uploaded(Cost),
    Status(Box<JobStatus>, Instant),
    /// No coordinator answered.
    Nothing,
}

/// What was seen of the job.
struct Watched {
    seconds: f64,
    upload: Option<Cost>,
    status: Option<JobStatus>,
    payload: Payload,
    timeline: Timeline,
    stage_times: StageTimes,
    trial: Option<Trial>,
}

impl Leg<'_> {
    pub fn run(mut self, grid: &mut Grid) -> Result<Value> {
        let uploader = grid.internet.add_uploader()?;
        let (traffic_before, cpu_before) = (grid.internet.traffic()?, grid.cpu_seconds());
        let pings_before = grid.owners.count();
        let timeline = Timeline::begin(traffic_before.clone(), grid.internet.site_link()?, pings_before);
        let watched = self.watch(grid, uploader, timeline);
        let (traffic, added_delay) =
            (grid.internet.traffic()?.since(&traffic_before), grid.owners.since(pings_before));
        let mut cpu: BTreeMap<_, _> = grid
            .cpu_seconds()
            .into_iter()
            .map(|(role, now)| (role.clone(), now - cpu_before[&role]))
            .collect();
        let kept = self.options.common.logs.as_ref().map(|logs| logs.join(self.name));
        kept.iter().try_for_each(|kept| copy_files(&grid.dir().join("logs"), kept))?;
        let Watched { seconds, upload, status, mut payload, timeline, stage_times, trial } = watched?;
        let site_link = timeline.site_link(grid)?;
        kept.iter().try_for_each(|kept| save(&timeline, &kept.join("timeline.jsonl")))?;
        let (upload, status) =
            upload.zip(status).context("the job was stopped before it was acknowledged")?;
        let starvation = trial.map(|trial| trial.figures(&timeline, status.progress.tasks));
        cpu.insert("client".into(), upload.cpu.as_secs_f64());
        let trusted_cpu: f64 =
            cpu.iter().filter(|(role, _)| *role != "worker").map(|(_, seconds)| seconds).sum();

        let operator_bytes = grid.operator_bytes()?;
        let counted = |name: &str| {
            operator_bytes.get(name).copied().with_context(|| format!("notaries count no {name} bytes"))
        };
        let is_stopped = !status.phase.is_final();
        if is_stopped && !self.setup.is_upload_only {
            payload = self.setup.estimate();
        } else {
            payload.set_apart_witnesses(&status, &operator_bytes);
            payload.input = counted("input")?;
        }
        let link = self.setup.site.map(|site| LinkUse {
            site,
            carried: site_link,
            operator_bytes: &operator_bytes,
            payload,
        });
        let Value::Object(mut figures) = json!({
            "upload_seconds": upload.wall.as_secs_f64(),
            "upload_share_of_link": link.as_ref().map(|link| link.upload_share(upload.wall)),
            "bytes_per_base": link.as_ref().map(|link| link.bytes_per_base(self.setup.bases.0)),
            "site_link": link.as_ref().map(|link| link.load(seconds)),
            "operator_bytes": operator_bytes,
            "cpu_seconds": cpu,
            "cores_used": timeline.mean(|second| second.cores_used),
        }) else {
            unreachable!("figures have names")
        };
        if self.setup.is_upload_only {
            // There is no root yet. The job was acknowledged, which says that its input is saved.
            figures.insert("correct".into(), (status.failure.is_none() && !grid.has_misbehaved()?).into());
            return Ok(figures.into());
        }

        let correct = match (is_stopped, grid.has_misbehaved()?) {
            (_, true) => Some(false),
            (true, false) => None,
            (false, false) => Some(self.dataset.is_answered_by(&status)?),
        };
        let uplinks = timeline.mean(|second| second.uplinks).unwrap_or_else(|| grid.uplinks());
        let rates = Links { uplinks, notaries: self.setup.notary_link() };
        let floor_seconds = payload.floor_seconds(uplinks, rates.notaries);
        let samples = timeline.seconds().iter().skip(ROOFLINE_SECONDS - 1).step_by(ROOFLINE_SECONDS);
        let sent =
            samples.map(|second| (second.seconds.min(seconds), second.sent_bytes, second.site_bytes[0]));
        let sent = sent.chain([(seconds, traffic.get("from_homes").bytes, site_link[0].bytes)]);
        let carried: Vec<_> = sent
            .map(|(time, up, inwards)| (time, Links { uplinks: up as f64, notaries: inwards as f64 }))
            .collect();
        let demand = payload.demand(self.setup.workers);
        let roofline = Roofline::of(demand, rates, WireOverhead::IN_HOMES, &carried);
        eprintln!("{}: {seconds:.0} s, or {roofline}", self.name);
        let [up, down] = grid.lines()?;
        let (to_workers, progress) = (counted("to_workers").ok(), status.progress);
        let busy_share = timeline.mean(|second| f64::from(second.cores_used > BUSY.0)).unwrap_or_default();
        let mishandled_share = grid.internet.mishandled_share()?;
        let machine_was_the_limit = busy_share > BUSY.1 || mishandled_share > MISHANDLED_SHARE_MAX;
        if machine_was_the_limit {
            eprintln!(
                "This measured the machine, and not the grid: its cores were full for {:.0}% of the time, and it \
                 dropped {:.1}% of the packets or held them over {TOLERANCE:?} too long.",
                100.0 * busy_share,
                100.0 * mishandled_share
            );
        }
        let Value::Object(more) = json!({
            "correct": correct,
            "stopped_at_percent": is_stopped.then_some(status.activity.work_done_percent),
            "failure": status.failure,
            "seconds": seconds,
            "floor_seconds": floor_seconds,
            "time_vs_floor": seconds / floor_seconds,
            "time_vs_roofline": seconds / roofline.seconds,
            "roofline": roofline,
            "wire_over_payload": traffic.get("from_homes").bytes as f64 / payload.sent_by_workers(),
            "operator_sent_times": traffic.get("servers_to_homes").bytes as f64 / payload.input,
            "input_sent_times": to_workers.map(|bytes| bytes / payload.input),
            "lost_at_lines": Queued::lost_share([up, down].into_iter().sum()),
            "lost_at_uplinks": up.lost_share(),
            "added_delay_ms": added_delay,
            "regenerated_share": progress.regenerated as f64 / progress.tasks as f64,
            "notary_run_share": progress.notary_runs as f64 / (progress.runs + progress.notary_runs) as f64,
            "eta_errors": stage_times.eta_errors(Duration::from_secs_f64(seconds)),
            "uplinks_used": timeline.mean(|second| second.uplinks_used),
            "traffic": traffic,
            "payload_bytes": payload,
            "widths": status.stages.iter().map(|stage| stage.tasks).collect::<Vec<_>>(),
            "progress": progress,
            "trusted_share": self.dataset.reference_cpu.map(|reference| trusted_cpu / reference.as_secs_f64()),
            "worker_peak_rss_mb": grid.worker_peak_rss_bytes().map(|bytes| bytes as f64 / 1e6),
            "lies": Collusion::of(grid.dir()).lies()?.len(),
            "convicted": status.convicted.len(),
            "workers_replaced": self.churn.map_or(0, |churn| churn.replaced()),
            "nodes_that_stopped": grid.stopped(),
            "starvation": starvation,
            "machine_was_the_limit": machine_was_the_limit,
            "packets_late_share": mishandled_share,
        }) else {
            unreachable!("figures have names")
        };
        figures.extend(more);
        Ok(figures.into())
    }

    fn watch(&mut self, grid: &mut Grid, uploader: Namespace, timeline: Timeline) -> Result<Watched> {
        let floor_seconds = self.setup.estimated_floor_seconds(grid.uplinks());
        let limit_seconds = self.options.stop_at.map_or(f64::INFINITY, |times| times * floor_seconds);
        let (began, (sender, seen)) = (Instant::now(), mpsc::channel());
        let mut submit = grid.command(["job", "submit", "--json"]);
        submit
            .args(self.options.common.widths.flags())
            .args(self.setup.submit_flags)
            .args(&self.dataset.files);
        let (client, dir) = (grid.client.clone(), grid.dir().to_owned());
        let mut client_cores = cores::allowed()?;
        client_cores.truncate(self.setup.client_cores.unwrap_or(usize::MAX));
        // The client has a thread to itself, so that neither it nor the timeline can delay the other.
        let client = thread::spawn(move || {
            let (upload, printed) =
                uploader.enter(|| cores::allow(&client_cores).and_then(|()| Cost::of(&mut submit, &dir)))?;
            sender.send(Seen::Uploaded(upload))?;
            follow(&client, &serde_json::from_str(&printed)?, &sender)
        });

        let mut watched = Watched {
            seconds: 0.0,
            upload: None,
            status: None,
            payload: Payload::default(),
            timeline,
            stage_times: StageTimes::begin(None),
            trial: None,
        };
        loop {
            match seen.recv_timeout(WATCH) {
                Ok(Seen::Uploaded(upload)) => {
                    let starvation = self.options.starvation;
                    watched.upload = Some(upload);
                    watched.trial =
                        starvation.starve.map(|who| Trial::begin(starvation, grid.pids(who.role())));
                }
                Ok(Seen::Status(status, when)) => {
                    watched.payload.see(&status);
                    watched.stage_times.see(&status);
                    if watched.status.insert(*status).phase.is_final() || self.setup.is_upload_only {
                        return Ok(Watched { seconds: (when - began).as_secs_f64(), ..watched });
                    }
                }
                Ok(Seen::Nothing) | Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => {
                    return client.join().expect("the client's thread does not panic").map(|()| watched);
                }
            }
            watched.seconds = began.elapsed().as_secs_f64();
            if watched.seconds > limit_seconds {
                return Ok(watched);
            }
            pause(Duration::ZERO)?;
            watched.timeline.tick(grid, watched.status.as_ref())?;
            for _ in 0..self.churn.as_mut().map_or(0, Churn::take_due) {
                grid.replace_a_worker()?;
            }
        }
    }
}

/// Passes on the job's status until nobody listens.
fn follow(client: &Client, job: &Acknowledged, sender: &mpsc::Sender<Seen>) -> Result<()> {
    loop {
        let seen = block_on(client.status(job.id)).map(|status| Seen::Status(status.into(), Instant::now()));
        sender.send(seen.unwrap_or(Seen::Nothing))?;
        pause(WATCH)?;
    }
}

fn save(timeline: &Timeline, file: &Path) -> Result<()> {
    let line = |second| {
        let mut second = serde_json::to_value(second)?;
        crate::bench::round(&mut second);
        Ok(format!("{second}\n"))
    };
    Ok(fs::write(file, timeline.seconds().iter().map(line).collect::<Result<String>>()?)?)
}
