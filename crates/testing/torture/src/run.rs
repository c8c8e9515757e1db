//! The course of a run.
//!
//! Periods of faults alternate with quiet periods, in which every job must end. Without those a stuck job would go
//! unnoticed, because the next failover or restart would get it moving again.

use std::{cell::Cell, fs, iter, path::Path, time::Duration};

use anyhow::{Result, ensure};
use futures::{FutureExt, future::join_all};
use rand::{SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep_until, timeout};

use crate::{
    clients::Clients,
    faults::{Faults, Scenario, ScheduledChange},
    grid::{GridAccess, GridClient, until},
    lab::LabManifest,
    network::Network,
    options::{ClusterOptions, LoadOptions, Stream},
    record::{RecordedEvent, Recorder, Recovery},
};

const FAULT_PERIOD: Duration = Duration::from_secs(30);
/// Stored parts are damaged after the first period, and then after one in so many.
const PERIODS_PER_DAMAGE: u32 = 5;
/// While a change is under way, clients and faults are told to go on for this long at a time.
const INTERVAL: Duration = Duration::from_secs(2);

/// Runs a local grid in `dir` under faults, and writes `record`.
pub async fn torture(
    dir: &Path,
    record: &Path,
    cluster: &ClusterOptions,
    load: &LoadOptions,
    network: Option<Network>,
) -> Result<()> {
    ensure!(
        network.is_some() || !(cluster.full_stores || cluster.stalls),
        "--full-stores and --stalls need root, Linux namespaces, `ip` and `nft`"
    );
    let rng = &mut StdRng::seed_from_u64(load.seed);
    let LabManifest { api, token, nodes } =
        LabManifest::start(dir, &cluster.options(load.seed), network.as_ref()).await?;
    let scratch = dir.join("clients");
    fs::create_dir(&scratch)?;
    let grid = &GridClient::new(
        GridAccess { api, token, ca: None },
        Recorder::create(record)?,
        &scratch,
        load.recovery_timeout(),
    )?;
    let liars = nodes.iter().filter(|node| node.liar.is_some()).count();
    let mut clients = begin(grid, load, liars, rng).await?;
    clients.keeps_datasets = cluster.full_stores;
    if cluster.stalls {
        clients.add_double_shuffles(liars).await?;
    }
    let faults = Faults::new(&clients, grid, nodes, network, load.stream(Stream::SlowNotaries)).await?;
    tokio::select! {
        outcome = play_periods(dir, grid, &clients, &faults, cluster, load, rng) => outcome,
        Err(error) = faults.keep_growing_disks(), if cluster.full_stores => Err(error),
    }
}

async fn play_periods(
    dir: &Path,
    grid: &GridClient,
    clients: &Clients<'_>,
    faults: &Faults<'_>,
    cluster: &ClusterOptions,
    load: &LoadOptions,
    rng: &mut StdRng,
) -> Result<()> {
    let is_account_true = async || -> Result<bool> {
        if !cluster.full_stores {
            return Ok(true);
        }
        faults.tighten_disks(dir).await?;
        Ok(faults.expect_true_account().await)
    };
    let mut left = Duration::from_secs(load.seconds);
    let mut healthy = true;
    let mut changes =
        ScheduledChange::SEQUENCE.into_iter().chain(ScheduledChange::SEQUENCE.into_iter().skip(1).cycle());
    let mut changes_owed = if cluster.changes { ScheduledChange::SEQUENCE.len() } else { 0 };
    if cluster.changes {
        grid.pin_key().await?;
    }
    let mut scenarios = Scenario::ALL.into_iter().cycle();
    if cluster.scenarios {
        changes_owed = Scenario::ALL.len();
    }
    let (mut periods, damage_rng) = (0, &mut load.stream(Stream::DamagedParts));
    while healthy && (!left.is_zero() || changes_owed > 0) && is_account_true().await? {
        if let Some(scenario) = scenarios.next().filter(|_| cluster.scenarios) {
            let mut scenario_rng = StdRng::from_rng(rng);
            clients.begin_round();
            clients.studies.may_be_forgotten.set(scenario == Scenario::WholeRestore);
            let playing = faults.play(scenario, dir, &mut scenario_rng);
            healthy = under_load(grid, clients, faults, load, rng, playing).await?
                && faults.conclude(scenario, dir).await?;
            clients.studies.may_be_forgotten.set(false);
            changes_owed = changes_owed.saturating_sub(1);
            eprintln!("A scenario is done: {scenario:?}");
            if !healthy || left.is_zero() {
                continue;
            }
        }
        if let Some(change) = changes.next().filter(|_| cluster.changes) {
            let (began, mut change_rng) = (Instant::now(), StdRng::from_rng(rng));
            let changing = faults.change(change, dir, &mut change_rng);
            healthy = under_load(grid, clients, faults, load, rng, changing).await?;
            (left, changes_owed) = (left.saturating_sub(began.elapsed()), changes_owed.saturating_sub(1));
            eprintln!("A change is done: {change:?}");
            if !healthy || left.is_zero() {
                continue;
            }
        }
        let length = left.min(FAULT_PERIOD);
        left -= length;
        let firewalls = if cluster.stalls { Some(faults.firewall_workers(rng).await?) } else { None };
        let (end, mut fault_rng) = (Instant::now() + length, StdRng::from_rng(rng));
        healthy = round(grid, clients, load, end, rng, faults.inject_until(end, &mut fault_rng)).await?;
        for order in faults.refused.take() {
            healthy = healthy && grid.expect(Recovery::Drain, clients.run_to_end(order, rng)).await;
        }
        if let Some(firewalls) = firewalls {
            firewalls.heal().await?;
        }
        if healthy && periods % PERIODS_PER_DAMAGE == 0 {
            let mut rng = StdRng::from_rng(damage_rng);
            let damaging = faults.damage_grouped_parts(&mut rng);
            healthy = under_load(grid, clients, faults, load, damage_rng, damaging).await?;
        }
        periods += 1;
        faults.restart_crashed_nodes().await?;
        eprintln!("{} of {} s of faults are done", load.seconds - left.as_secs(), load.seconds);
    }
    if healthy && is_account_true().await? && !load.outage().is_zero() {
        let end = Instant::now() + Faults::outages_last(load.outage());
        round(grid, clients, load, end, rng, faults.outages(load.outage())).await?;
    }
    faults.expect_repair().await;
    clients.final_check().await;
    for (what, times) in LabManifest::count_lines(dir)? {
        grid.record.note(RecordedEvent::Logged { what: what.into(), times });
    }
    faults.note_schedulers_panics().await?;
    faults.restart_crashed_nodes().await
}

/// Loads a grid whose faults somebody else injects. They must have healed them soon after the load's time is up.
pub async fn observe(grid: &GridClient, load: &LoadOptions, liars: usize) -> Result<()> {
    let rng = &mut StdRng::seed_from_u64(load.seed);
    let clients = begin(grid, load, liars, rng).await?;
    let end = Instant::now() + Duration::from_secs(load.seconds);
    let faulting = async {
        sleep_until(end).await;
        Ok(grid.expect(Recovery::Rejoin, all_ready(grid)).await)
    };
    round(grid, &clients, load, end, rng, faulting).await?;
    clients.final_check().await;
    Ok(())
}

async fn all_ready(grid: &GridClient) {
    join_all((0..grid.coordinators()).map(|via| until(move || grid.is_ready(via)))).await;
}

async fn begin<'a>(
    grid: &'a GridClient,
    load: &LoadOptions,
    liars: usize,
    rng: &mut StdRng,
) -> Result<Clients<'a>> {
    ensure!(timeout(grid.recovery_timeout, all_ready(grid)).await.is_ok(), "not every coordinator is ready");
    Clients::prepare(grid, load, liars, rng).await
}

/// Clients start jobs until `end`, and must be done some time after `faulting` is. Returns whether all went well.
async fn round(
    grid: &GridClient,
    clients: &Clients<'_>,
    load: &LoadOptions,
    end: Instant,
    rng: &mut StdRng,
    faulting: impl Future<Output = Result<bool>>,
) -> Result<bool> {
    let (done, drained) = tokio::sync::oneshot::channel();
    let work = join_all((0..load.clients).map(|_| clients.work(end, StdRng::from_rng(rng))));
    let work = async {
        tokio::join!(work, clients.run_specialists(iter::once(end)));
        done.send(())
    };
    tokio::select! {
        healthy = async { Ok(faulting.await? && grid.expect(Recovery::Drain, drained).await) } => healthy,
        _ = async { tokio::join!(work, clients.keep_polling()) } => unreachable!("polling never ends"),
    }
}

/// Like [`round`], for a change, whose length is not known beforehand. Workers fail throughout.
async fn under_load(
    grid: &GridClient,
    clients: &Clients<'_>,
    faults: &Faults<'_>,
    load: &LoadOptions,
    rng: &mut StdRng,
    change: impl Future<Output = Result<bool>>,
) -> Result<bool> {
    let (is_over, (done, drained)) = (&Cell::new(false), tokio::sync::oneshot::channel());
    let intervals = || iter::from_fn(|| (!is_over.get()).then(|| Instant::now() + INTERVAL));
    let client = async |mut rng: StdRng| {
        for end in intervals() {
            clients.work(end, StdRng::from_rng(&mut rng)).await;
        }
    };
    let work = join_all((0..load.clients).map(|_| client(StdRng::from_rng(rng))));
    let work = async {
        tokio::join!(work, clients.run_specialists(intervals()));
        done.send(())
    };
    let worker_faults = async {
        for end in intervals() {
            faults.fail_only_workers(end, rng).await?;
        }
        Ok(())
    };
    let faulting = async { tokio::try_join!(change.inspect(|_| is_over.set(true)), worker_faults) };
    tokio::select! {
        healthy = async { Ok(faulting.await?.0 && grid.expect(Recovery::Drain, drained).await) } => healthy,
        _ = async { tokio::join!(work, clients.keep_polling()) } => unreachable!("polling never ends"),
    }
}
