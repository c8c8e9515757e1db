//! A coordinator whose date is wrong, and is then put right.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use assay_lab::waiting::{block_on, until};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(60);
const DAY: i64 = 86_400;

/// The coordinator's clock, by libfaketime.
struct Clock(PathBuf);

impl Clock {
    /// Restarts the coordinator with its date off by `seconds`. With `time_passes`, its monotonic clock follows the date.
    fn install(cluster: &mut Cluster, seconds: i64, time_passes: bool) -> Option<Self> {
        let folders = fs::read_dir("/usr/lib").unwrap().flatten();
        let mut libraries = folders.map(|folder| folder.path().join("faketime/libfaketimeMT.so.1"));
        let Some(library) = libraries.find(|library| library.exists()) else {
            skip("faketime");
            return None;
        };
        let clock = Self(cluster.dir().join("clock"));
        clock.write(seconds);
        let prelude = format!(
            "export LD_PRELOAD={library:?} FAKETIME_TIMESTAMP_FILE={:?} FAKETIME_CACHE_DURATION=1 FAKETIME_DONT_FAKE_MONOTONIC={}",
            clock.0,
            u8::from(!time_passes)
        );
        restart_after(cluster, "coordinator-0", &prelude);
        Some(clock)
    }

    fn write(&self, seconds: i64) {
        fs::write(self.0.with_extension("new"), format!("{seconds:+}\n")).unwrap();
        fs::rename(self.0.with_extension("new"), &self.0).unwrap();
    }

    /// Returns once the coordinator has had time to read the file again, and to act on it.
    fn set(&self, seconds: i64) {
        self.write(seconds);
        std::thread::sleep(Duration::from_secs(4));
    }
}

fn now() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs()
}

#[test]
fn workers_run_tasks_as_soon_as_a_clock_that_was_ahead_is_put_right() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 0"), Reads::new("100K", 1));
    let Some(clock) = Clock::install(&mut cluster, 7200, false) else { return };
    cluster.add_workers(&[None]).unwrap();
    clock.set(0);
    let job = reads.submit(&cluster, "");
    until("a worker's answer", TIMEOUT, || Ok((cluster.status(job)?.progress.runs > 0).then_some(())))
        .unwrap();
    reads.expect_result(&cluster, job);
}

#[test]
fn no_wrong_date_makes_a_result_look_old() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 2));
    let Some(clock) = Clock::install(&mut cluster, -100 * DAY, false) else { return };
    clock.set(0);
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "")).id;

    let view = reqwest::Client::builder().tls_certs_only([]).no_proxy().build().unwrap();
    let view = view.get(format!("{}/v1/jobs/{job}/view", cluster.roster().coordinators[0].url));
    let view = view.bearer_auth(cluster.command(["token", "create", "ada"]).succeed().unwrap().trim());
    let view: serde_json::Value = block_on(async { view.send().await?.json().await }).unwrap();
    assert!(view["ended_at"].as_u64().unwrap().abs_diff(now()) < 600);

    let upload = cluster.command(["job", "open", "--sources", "1"]).succeed().unwrap();
    clock.set(100 * DAY);
    cluster.command(["retention", "set", "90d"]).succeed().unwrap();
    clock.set(0);
    block_on(cluster.client().upload_sources(upload.trim().parse().unwrap())).unwrap();
    // Installing the clock was a cold start.
    cluster.command(["cluster", "confirm"]).succeed().unwrap();
    let expiry = cluster.status(job).unwrap().activity.expires_at.unwrap();
    assert!(expiry.abs_diff(now() + 90 * DAY as u64) < 600);
}

#[test]
fn an_upload_is_kept_while_it_gets_capabilities_and_for_a_week_more() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let Some(clock) = Clock::install(&mut cluster, 0, true) else { return };
    // Installing the clock was a cold start.
    cluster.command(["cluster", "confirm"]).succeed().unwrap();
    let upload: JobId =
        cluster.command(["job", "open", "--sources", "1"]).succeed().unwrap().trim().parse().unwrap();
    for days in [6, 12] {
        // Its age begins with the leader's next tick, which is due within a second.
        std::thread::sleep(Duration::from_secs(2));
        clock.set(days * DAY);
        block_on(cluster.client().upload_capability(upload)).unwrap();
    }
    let mut days = 12;
    until("the upload to expire", TIMEOUT, || {
        days += 8;
        clock.set(days * DAY);
        Ok(block_on(cluster.client().quotas())?.iter().all(|usage| usage.uploads.is_empty()).then_some(()))
    })
    .unwrap();
}
