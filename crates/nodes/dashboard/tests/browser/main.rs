//! The page in a real browser, over a real ledger of full size. `lab` tests it on a live grid.
//!
//! It leaves a screenshot in `target/tmp/dashboard.png`.

mod full_size;

use std::{collections::BTreeMap, time::Duration};

use assay_api::{Cause, ClusterStatus, Explanation, Fleet, JobProfile};
use assay_dashboard::{JobView, Overview, Timelines};
use assay_dataflow::TaskId;
use assay_scheduler::{Busy, Forecast, JobActivity, Lap, Resource, StageActivity};
use axum::{Json, http::HeaderMap, routing::get};
use full_size::{JOB, LIAR, NOW};
use tokio::{net::TcpListener, process::Command};

/// Stands in for a coordinator whose one token is "secret", and returns its address.
async fn serve(overview: serde_json::Value, job: serde_json::Value, profile: JobProfile) -> String {
    let cluster = async |headers: HeaderMap| {
        if headers["authorization"] != "Bearer secret" {
            return Err(Cause::Unauthorized.because("no such token"));
        }
        let fleet =
            Fleet { workers: 24_999, cores: 99_996, accounts: 24_999, notaries: 3, ..Fleet::default() };
        let grid_key = assay_commitment::SecretKey::from_bytes([0; 32]).id();
        Ok(Json(ClusterStatus {
            stale: false,
            room: Default::default(),
            grid_key,
            coordinators: vec![],
            notaries: vec![],
            fleet,
            format: 1,
            store: None,
            backup: None,
            retention_paused: false,
            forgotten_jobs: Vec::new(),
            workers_by_program: Default::default(),
        }))
    };
    let explanation = Explanation {
        headline: String::new(),
        held_back: None,
        waiting_for: vec![LIAR.into()],
        convictions: vec![],
        proof: assay_dataflow::ProofTerms {
            hostile_share: 0.02,
            audits: vec![],
            seals: assay_dataflow::Seals::None,
        },
        ancestors: Vec::new(),
        risk: assay_api::RemainingRisk { collusion: 0.0, forgery_per_try: Some(0.0), assumptions: vec![] },
    };
    let router = assay_dashboard::page()
        .route("/v1/cluster", get(cluster))
        .route("/v1/overview", get(Json(overview)))
        .route(&format!("/v1/jobs/{JOB}/view"), get(Json(job)))
        .route(&format!("/v1/jobs/{JOB}/profile"), get(Json(profile)))
        .route(&format!("/v1/jobs/{JOB}/explanation"), get(Json(explanation)));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

async fn browse(url: &str, flags: &[&str]) -> String {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/browse");
    let output = Command::new(script).arg(url).args(flags).output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// The overview, and the job's view and profile, an hour into the job. The last quarter of the graph stage is running.
fn views() -> (serde_json::Value, serde_json::Value, JobProfile) {
    let (ledger, mut timelines) = (full_size::ledger(), Timelines::default());
    let activity_at = |second: u64| {
        // The uplinks are full for half an hour, and then the notaries' link is.
        let mut busy = Busy::default();
        busy.watched = Duration::from_secs(second);
        busy.add(Resource::WorkerUplinks, second.min(1800) as f64);
        busy.add(Resource::NotariesInbound, 0.8 * second.saturating_sub(1800) as f64);
        let forecast = Some(Forecast {
            work_done_percent: 71,
            eta_s: Some(1500),
            bytes_moved: second * 2_000_000_000,
            busy,
        });
        let mut stages = vec![StageActivity::default(); 4];
        stages[2] = StageActivity { running: 24_000, running_ranges: u128::MAX << 72, ..stages[2] };
        BTreeMap::from([(JOB, JobActivity { forecast, stages, ..JobActivity::default() })])
    };
    (0..3600).for_each(|second| timelines.record(&ledger, &activity_at(second), NOW + second));
    let ran = |index| Lap::Ran { queueing_ms: 1000, fetching_ms: 100 * index, computing_ms: 9000 };
    timelines
        .note_laps(&(0..2000).map(|index| (JOB, TaskId::new(1, index), ran(index))).collect(), NOW + 1800);
    let activities = activity_at(3600);
    let job = JobView::of(&ledger, ledger.job(JOB).unwrap(), activities.get(&JOB), timelines.of(JOB));
    let profile = timelines.of(JOB).profile(ledger.job(JOB).unwrap(), NOW + 3600, Default::default());
    (
        serde_json::to_value(Overview::of(&ledger, &activities, vec![], vec![], &Default::default()))
            .unwrap(),
        serde_json::to_value(job).unwrap(),
        profile,
    )
}

/// The widths that the page's pictures were drawn for. Each is scaled from that to the room it has.
fn picture_widths(page: &str) -> Vec<u32> {
    page.split("viewBox=\"0 0 ")
        .skip(1)
        .map(|rest| rest.split(' ').next().unwrap().parse().unwrap())
        .collect()
}

#[tokio::test]
async fn a_full_size_grid_makes_a_small_page_on_which_strangers_names_are_only_text() {
    let (overview, job, profile) = views();
    assert!(serde_json::to_string(&profile).unwrap().len() < 3000);
    assert!(overview.to_string().len() + job.to_string().len() < 10_000);

    let url = format!("{}/dashboard#token=secret", serve(overview, job, profile).await);
    let screenshot = concat!("--screenshot=", env!("CARGO_TARGET_TMPDIR"), "/dashboard.png");
    let page = browse(&url, &[screenshot]).await;
    for expected in [
        ">live<",
        "24,999",
        "of 400,000 tasks verified",
        "<b>150,000</b> / 394,000 done",
        "Estuary survey",
        ">71%<",
        ">~25 min<",
        "24,000 running",
        "2 GB/s now",
        "2.0 times the roofline, which the volunteers' uplinks set",
        "the notaries' link, inwards: ",
        "its slowest, task 1999",
        // The mapper, the 3 reducers whose pieces it changed, and the 197 readers of one of those.
        "201 tasks had to be made again, and 399,799 did not.",
        "&lt;img src=x onerror=alert(1)&gt;",
    ] {
        assert!(page.contains(expected), "no {expected:?} in {page}");
    }
    assert!(!page.contains(LIAR));
    assert!(page.matches('<').count() < 2500, "the page has grown with the job");
    assert_eq!(
        page.matches(r#"<i class="running">"#).count(),
        24 + 1,
        "a quarter of a stage's cells, and the legend"
    );

    // Chromium makes no window narrower than 500 pixels. A picture drawn for a desktop would shrink its text to under half.
    let widths = picture_widths(&browse(&url, &["--window-size=500,900"]).await);
    assert!(widths.len() == 3 && widths.iter().all(|&width| (300..500).contains(&width)), "{widths:?}");
}

/// The overview is held back for longer than a poll, as during an election, and the fleet changes meanwhile.
#[tokio::test]
async fn figures_from_before_a_slow_reply_are_not_called_live() {
    let (overview, job, profile) = views();
    let url = format!("{}/dashboard", serve(overview, job, profile).await);
    let script = "const ask = fetch, text = (id) => document.getElementById(id).textContent;
        let workers = 0;
        window.fetch = async (url, options) => {
            if (url.startsWith('/v1/overview')) workers = await new Promise((wake) => setTimeout(wake, 1500, 6));
            const reply = await ask(url, options);
            if (url !== '/v1/cluster') return reply;
            const cluster = await reply.json();
            return Response.json({ ...cluster, fleet: { ...cluster.fleet, workers } });
        };
        location.hash = 'token=secret';
        return new Promise((found) => new MutationObserver(() => text('connection') === 'live' && found(text('fleet')))
            .observe(document.getElementById('connection'), { childList: true }));";
    let drive = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/drive");
    let output = Command::new(drive).args([&url, script]).output().await.unwrap();
    assert!(output.stdout.starts_with(b"\"6workers online"), "{output:?}");
}

#[tokio::test]
async fn a_wrong_token_gets_the_prompt_and_the_reason() {
    let url = serve(Default::default(), Default::default(), Default::default()).await;
    let page = browse(&format!("{url}/dashboard#token=wrong"), &[]).await;
    assert!(page.contains(r#"<form id="sign-in" class="card">"#) && page.contains("no such token"), "{page}");
    assert!(page.contains(r#"<div id="dashboard" hidden="">"#));
}

#[tokio::test]
async fn a_job_does_not_count_a_wrong_result_that_was_caught_in_another() {
    let (ledger, mut timelines) = (full_size::ledger_with_a_lie_elsewhere(), Timelines::default());
    timelines.record(&ledger, &BTreeMap::new(), NOW);
    let job = ledger.job(JOB).unwrap();
    let view = serde_json::to_value(JobView::of(&ledger, job, None, timelines.of(JOB))).unwrap();
    assert!(view.to_string().contains("volunteer-0"), "the conviction did not touch this job: {view}");
    let overview =
        serde_json::to_value(Overview::of(&ledger, &BTreeMap::new(), vec![], vec![], &Default::default()))
            .unwrap();
    let url = serve(overview, view, timelines.of(JOB).profile(job, NOW, Default::default())).await;
    let page = browse(&format!("{url}/dashboard#token=secret&job={JOB}"), &[]).await;
    assert!(page.contains("<b>0</b><span>wrong results caught"), "{page}");
}
