//! A job's timeline, from the records of all its hosts: a table, totals for each role, and a drawing.

use std::{
    collections::BTreeMap,
    fmt::Write,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use assay_api::JobProfile;
use serde::de::DeserializeOwned;
use walkdir::WalkDir;

use super::{
    job::{PROFILE_FILE, PROGRESS_FILE, ProgressLine},
    phases,
    record::{HostUsage, NodeUsage, USAGE_FILE},
};
use crate::Role;

const TABLE_ROWS: usize = 30;
const DRAWING_POINTS: usize = 200;
const ROLES: [Role; 3] = [Role::Worker, Role::Notary, Role::Coordinator];
const COLOURS: [&str; 4] = ["#2a78d6", "#eb6834", "#1baf7a", "#8a5cc2"];

#[derive(clap::Args)]
pub struct Args {
    /// A folder with a copy of each host's logs folder somewhere in it
    dir: PathBuf,
    /// Also draw it
    #[arg(long, value_name = "FILE")]
    svg: Option<PathBuf>,
}

/// Everything that was recorded. Times count from the start of the upload.
pub(super) struct GatheredLogs {
    pub seconds: f64,
    /// The Unix time from which the others count.
    pub began: f64,
    pub progress: Vec<ProgressLine>,
    pub hosts: Vec<Vec<HostUsage>>,
}

/// Some series in one unit, each with a value for every step of time.
struct Panel {
    title: &'static str,
    series: Vec<(String, Vec<f64>)>,
}

pub fn run(args: &Args) -> Result<()> {
    let records = GatheredLogs::read(&args.dir)?;
    print!("{}\n{}", table(records.seconds, &records.panels(TABLE_ROWS)), records.totals());
    // A job that was stopped has no profile.
    for profile in read_all::<JobProfile>(&args.dir, PROFILE_FILE)?.into_iter().flatten() {
        print!("\n{}", phases::tables(&records, &profile));
    }
    if let Some(svg) = &args.svg {
        let drawing = drawing(records.seconds, &records.panels(DRAWING_POINTS));
        fs::write(svg, drawing).with_context(|| format!("cannot write {}", svg.display()))?;
    }
    Ok(())
}

/// The lines of every file with this name. A host that died may have left half a line.
fn read_all<T: DeserializeOwned>(dir: &Path, name: &str) -> Result<Vec<Vec<T>>> {
    let files = WalkDir::new(dir).into_iter().flatten().filter(|entry| entry.file_name() == name);
    files
        .map(|file| Ok(fs::read_to_string(file.path())?.lines().flat_map(serde_json::from_str).collect()))
        .collect()
}

impl GatheredLogs {
    fn read(dir: &Path) -> Result<Self> {
        let progress = read_all::<ProgressLine>(dir, PROGRESS_FILE)?.pop().filter(|lines| lines.len() > 1);
        let mut progress =
            progress.with_context(|| format!("{} holds no {PROGRESS_FILE} of a job", dir.display()))?;
        let mut hosts = read_all::<HostUsage>(dir, USAGE_FILE)?;
        let began = progress[0].time;
        progress.iter_mut().for_each(|line| line.time -= began);
        hosts.iter_mut().flatten().for_each(|line| line.time -= began);
        Ok(Self { seconds: progress[progress.len() - 1].time, began, progress, hosts })
    }

    /// A figure of each node with this role, over time.
    pub fn of_nodes(&self, role: Role, figure: impl Fn(&NodeUsage) -> f64) -> Vec<Vec<(f64, f64)>> {
        let mut nodes = BTreeMap::<&str, Vec<_>>::new();
        for line in self.hosts.iter().flatten() {
            for node in line.nodes.iter().filter(|node| node.role == role) {
                nodes.entry(&node.name).or_default().push((line.time, figure(node)));
            }
        }
        nodes.into_values().collect()
    }

    /// How much a running total grew in each of `steps`, over all nodes with this role.
    fn growth(&self, role: Role, steps: usize, total: impl Fn(&NodeUsage) -> f64) -> Vec<f64> {
        growth(&self.of_nodes(role, total), self.seconds, steps)
    }

    fn panels(&self, steps: usize) -> Vec<Panel> {
        let step = self.seconds / steps as f64;
        let times = || (1..=steps).map(move |at| at as f64 * step);
        let by_role = |roles: &[Role], values: &dyn Fn(Role) -> Vec<f64>| {
            let present = roles.iter().filter(|&&role| !self.of_nodes(role, |_| 0.0).is_empty());
            present.map(|&role| (role.name().to_owned(), values(role))).collect()
        };
        let rate = |role, total: fn(&NodeUsage) -> f64| {
            self.growth(role, steps, total).iter().map(|it| it / step).collect()
        };
        let most = |curves: &[Vec<(f64, f64)>]| {
            times()
                .map(|time| curves.iter().filter_map(|curve| level(curve, time)).fold(0.0, f64::max))
                .collect()
        };
        let status_at =
            |time| self.progress.iter().take_while(|line| line.time <= time + 1e-3).last()?.status.as_ref();
        let last = self.progress.iter().rev().find_map(|line| line.status.as_ref());
        let stages = last.iter().flat_map(|status| &status.stages).take(3).enumerate().map(|(at, stage)| {
            let current = |time| {
                status_at(time).and_then(|status| status.activity.stages.get(at)).map_or(0, |it| it.current)
            };
            (
                stage.name.clone(),
                times().map(|time| 100.0 * f64::from(current(time)) / f64::from(stage.tasks)).collect(),
            )
        });
        let count = |count: fn(assay_api::JobProgress) -> u64| {
            times().map(|time| status_at(time).map_or(0.0, |status| count(status.progress) as f64)).collect()
        };
        let of_hosts = |figure: fn(&HostUsage) -> f64| -> Vec<Vec<_>> {
            self.hosts
                .iter()
                .map(|lines| lines.iter().map(|line| (line.time, figure(line))).collect())
                .collect()
        };
        let on_the_wire = growth(&of_hosts(|host| host.sent_bytes as f64 / 1e6), self.seconds, steps);
        let mut sent: Vec<_> =
            by_role(&ROLES[..2], &|role| rate(role, |node| node.traffic.sent_bytes as f64 / 1e6));
        sent.push(("all hosts".into(), on_the_wire.iter().map(|it| it / step).collect()));
        vec![
            Panel { title: "Current outputs, %", series: stages.collect() },
            Panel {
                title: "Tasks run again",
                series: vec![
                    ("regenerated".into(), count(|it| it.regenerated)),
                    ("notary".into(), count(|it| it.notary_runs)),
                ],
            },
            Panel {
                title: "Cores in use",
                series: by_role(&ROLES, &|role| rate(role, |node| node.cpu_seconds)),
            },
            Panel {
                title: "Busiest",
                series: vec![("host, %".into(), most(&of_hosts(|host| 100.0 * host.cores_used)))],
            },
            Panel { title: "Sent, MB/s", series: sent },
            Panel {
                title: "Messages/s",
                series: by_role(&[Role::Coordinator], &|role| rate(role, |node| node.messages as f64)),
            },
            Panel {
                title: "Most disk, MB",
                series: by_role(&ROLES[..2], &|role| {
                    most(&self.of_nodes(role, |node| node.disk_bytes as f64 / 1e6))
                }),
            },
        ]
    }

    fn totals(&self) -> String {
        let mut text = String::from(
            "role         nodes      CPU s    sent MB  received MB  most memory MB  most disk MB\n",
        );
        for role in ROLES {
            let sum = |total: fn(&NodeUsage) -> f64| self.growth(role, 1, total)[0];
            let peak = |bytes: fn(&NodeUsage) -> u64| {
                let curves = self.of_nodes(role, |node| bytes(node) as f64 / 1e6);
                curves.iter().flatten().map(|point| point.1).fold(0.0, f64::max)
            };
            let _ = writeln!(
                text,
                "{:12}{:6}{:11.0}{:11.0}{:13.0}{:16.0}{:14.0}",
                role.name(),
                self.of_nodes(role, |_| 0.0).len(),
                sum(|node| node.cpu_seconds),
                sum(|node| node.traffic.sent_bytes as f64 / 1e6),
                sum(|node| node.traffic.received_bytes as f64 / 1e6),
                peak(|node| node.peak_rss_bytes),
                peak(|node| node.disk_bytes),
            );
        }
        text
    }
}

/// A curve's value at a time between its first point and its last.
fn level(curve: &[(f64, f64)], time: f64) -> Option<f64> {
    let next = curve.partition_point(|point| point.0 < time);
    let ((from, low), (to, high)) = (*curve.get(next.checked_sub(1)?)?, *curve.get(next)?);
    Some(low + (high - low) * (time - from) / (to - from))
}

/// How much running totals grew, all together, in each of so many even steps from 0 to `seconds`. A total that falls
/// is that of a node which did not answer or has restarted, and counts again once it is above its old peak.
pub(super) fn growth(curves: &[Vec<(f64, f64)>], seconds: f64, steps: usize) -> Vec<f64> {
    let (mut sums, step) = (vec![0.0; steps], seconds / steps as f64);
    for curve in curves {
        let mut peak = curve.first().map_or(0.0, |point| point.1);
        for pair in curve.windows(2) {
            let ((from, _), (to, total)) = (pair[0], pair[1]);
            let rate = (total - peak).max(0.0) / (to - from);
            peak = peak.max(total);
            for (at, sum) in sums.iter_mut().enumerate() {
                *sum += rate * (to.min((at + 1) as f64 * step) - from.max(at as f64 * step)).max(0.0);
            }
        }
    }
    sums
}

fn table(seconds: f64, panels: &[Panel]) -> String {
    let width = |name: &String| name.len().max(6) + 2;
    let series = || panels.iter().flat_map(|panel| &panel.series);
    let title = |panel: &Panel| {
        format!("{:>1$}", panel.title, panel.series.iter().map(|(name, _)| width(name)).sum())
    };
    let names: String = series().map(|(name, _)| format!("{name:>0$}", width(name))).collect();
    let mut text = format!("{:7}{}\n{:>7}{names}\n", "", panels.iter().map(title).collect::<String>(), "s");
    for row in 0..TABLE_ROWS {
        let cell = |(name, values): &(String, Vec<f64>)| {
            let is_small =
                values.iter().all(|&value| value < 50.0) && values.iter().any(|value| value.fract() > 0.0);
            format!("{:1$.2$}", values[row], width(name), usize::from(is_small))
        };
        let time = seconds * (row + 1) as f64 / TABLE_ROWS as f64;
        let _ = writeln!(text, "{time:7.0}{}", series().map(cell).collect::<String>());
    }
    text
}

/// One chart under another, on a shared axis of time.
fn drawing(seconds: f64, panels: &[Panel]) -> String {
    const LEFT: f64 = 60.0;
    const WIDTH: f64 = 720.0;
    const HEIGHT: f64 = 90.0;
    const PITCH: f64 = 140.0;
    let mut svg = format!(
        "<svg xmlns=\"http://www.w3.org/2000/svg\" viewBox=\"0 0 800 {}\" width=\"800\" font-family=\"sans-serif\" \
         font-size=\"12\" fill=\"#767f89\">\n",
        PITCH * panels.len() as f64 + 10.0
    );
    let text = |x: f64, y: f64, style: &str, words: &str| {
        format!("<text x=\"{x}\" y=\"{y}\" {style}>{words}</text>\n")
    };
    for (at, Panel { title, series }) in panels.iter().enumerate() {
        let (top, base) = (PITCH * at as f64 + 30.0, PITCH * at as f64 + 30.0 + HEIGHT);
        let most =
            series.iter().flat_map(|(_, values)| values).fold(1.0, |most: f64, &it| most.max(it)).ceil();
        svg += &text(LEFT, top - 10.0, "font-weight=\"bold\"", title);
        svg += &text(LEFT - 6.0, top + 4.0, "text-anchor=\"end\"", &most.to_string());
        svg += &format!("<path d=\"M{LEFT} {top}V{base}h{WIDTH}\" fill=\"none\" stroke=\"#767f89\"/>\n");
        for share in [0.0, 0.25, 0.5, 0.75, 1.0] {
            svg += &text(
                LEFT + share * WIDTH,
                base + 14.0,
                "text-anchor=\"middle\"",
                &format!("{:.0} s", share * seconds),
            );
        }
        for (index, ((name, values), colour)) in series.iter().zip(COLOURS).enumerate() {
            let point = |(step, value): (usize, &f64)| {
                let x = LEFT + WIDTH * (step + 1) as f64 / values.len() as f64;
                format!("{x:.1},{:.1} ", base - HEIGHT * value / most)
            };
            let points: String = values.iter().enumerate().map(point).collect();
            svg += &format!(
                "<polyline points=\"{points}\" fill=\"none\" stroke=\"{colour}\" stroke-width=\"1.5\"/>\n"
            );
            svg +=
                &text(LEFT + 300.0 + 100.0 * index as f64, top - 10.0, &format!("fill=\"{colour}\""), name);
        }
    }
    svg + "</svg>\n"
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_is_shared_among_steps_and_a_missed_reading_is_not_counted_twice() {
        let steady = vec![(-1.0, 0.0), (3.0, 40.0), (5.0, 60.0)];
        let with_a_gap = vec![(0.0, 5.0), (1.0, 6.0), (2.0, 0.0), (4.0, 8.0)];
        assert_eq!(growth(&[steady, with_a_gap], 4.0, 2), [21.0, 22.0]);
    }
}
