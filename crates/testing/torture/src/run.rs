//! The course of a run.
//!
//! Storms of faults alternate with calms, in which every job must end. Without the calms a stuck job would go
//! unnoticed, because the next failover or restart would shake it loose.

use std::{cell::Cell, fs, path::Path, time::Duration};

use anyhow::{Result, ensure};
use futures::{FutureExt, future::join_all};
use rand::{SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep_until, timeout};

use crate::{
    clients::Clients,
    faults::{Change, Faults},
    grid::{Access, Grid, until},
    lab::Lab,
    network::Network,
    options::{Cluster, Load},
    record::{Recorder, Recovery},
};

const STORM: Duration = Duration::from_secs(30);
/// While a change is under way, clients and faults are told to go on for this long at a time.
const STINT: Duration = Duration::from_secs(2);

/// Runs a local grid in `dir` under faults, and writes `record`.
pub async fn torture(
    dir: &Path,
    record: &Path,
    cluster: &Cluster,
    load: &Load,
    network: Option<Network>,
) -> Result<()> {
    let rng = &mut StdRng::seed_from_u64(load.seed);
    let Lab { api, token, nodes } = Lab::start(dir, &cluster.options(load.seed)).await?;
    let scratch = dir.join("clients");
    fs::create_dir(&scratch)?;
    let grid =
        &Grid::new(Access { api, token, ca: None }, Recorder::create(record)?, &scratch, load.patience())?;
    let liars = nodes.iter().filter(|node| node.liar.is_some()).count();
    let clients = &begin(grid, load, liars, rng).await?;
    let faults = Faults::new(clients, grid, nodes, network).await?;

    let mut left = Duration::from_secs(load.seconds);
    let mut healthy = true;
    let mut changes = Change::TOUR.into_iter().chain(Change::TOUR.into_iter().skip(1).cycle());
    let mut changes_owed = if cluster.changes { Change::TOUR.len() } else { 0 };
    if cluster.changes {
        grid.pin_key().await?;
    }
    while healthy && (!left.is_zero() || changes_owed > 0) {
        if let Some(change) = changes.next().filter(|_| cluster.changes) {
            let (began, mut change_rng) = (Instant::now(), StdRng::from_rng(rng));
            let changing = faults.change(change, dir, &mut change_rng);
            healthy = under_load(grid, clients, &faults, load, rng, changing).await?;
            (left, changes_owed) = (left.saturating_sub(began.elapsed()), changes_owed.saturating_sub(1));
            eprintln!("A change is done: {change:?}");
            if !healthy || left.is_zero() {
                continue;
            }
        }
        let length = left.min(STORM);
        left -= length;
        let (end, mut storm_rng) = (Instant::now() + length, StdRng::from_rng(rng));
        healthy = round(grid, clients, load, end, rng, faults.storm(end, &mut storm_rng)).await?;
        for order in faults.refused.take() {
            healthy = healthy && grid.expect(Recovery::Drain, clients.see_through(order, rng)).await;
        }
        faults.roll_call().await?;
        eprintln!("{} of {} s of faults are done", load.seconds - left.as_secs(), load.seconds);
    }
    if healthy && !load.outage().is_zero() {
        let end = Instant::now() + Faults::outages_last(load.outage());
        round(grid, clients, load, end, rng, faults.outages(load.outage())).await?;
    }
    faults.expect_repair().await;
    clients.last_look().await;
    faults.roll_call().await
}

/// Loads a grid that somebody else harms. They must have healed it soon after the load's time is up.
pub async fn observe(grid: &Grid, load: &Load, liars: usize) -> Result<()> {
    let rng = &mut StdRng::seed_from_u64(load.seed);
    let clients = begin(grid, load, liars, rng).await?;
    let end = Instant::now() + Duration::from_secs(load.seconds);
    let storm = async {
        sleep_until(end).await;
        Ok(grid.expect(Recovery::Rejoin, all_ready(grid)).await)
    };
    round(grid, &clients, load, end, rng, storm).await?;
    clients.last_look().await;
    Ok(())
}

async fn all_ready(grid: &Grid) {
    join_all((0..grid.coordinators()).map(|via| until(move || grid.is_ready(via)))).await;
}

async fn begin<'a>(grid: &'a Grid, load: &Load, liars: usize, rng: &mut StdRng) -> Result<Clients<'a>> {
    ensure!(timeout(grid.patience, all_ready(grid)).await.is_ok(), "not every coordinator is ready");
    Clients::prepare(grid, load, liars, rng).await
}

/// Clients start jobs until `end`, and must be done some time after the storm is. Returns whether all went well.
async fn round(
    grid: &Grid,
    clients: &Clients<'_>,
    load: &Load,
    end: Instant,
    rng: &mut StdRng,
    storm: impl Future<Output = Result<bool>>,
) -> Result<bool> {
    let (done, drained) = tokio::sync::oneshot::channel();
    let work = join_all((0..load.clients).map(|_| clients.work(end, StdRng::from_rng(rng))));
    let work = async {
        tokio::join!(work, clients.run_pipelines(end));
        done.send(())
    };
    tokio::select! {
        healthy = async { Ok(storm.await? && grid.expect(Recovery::Drain, drained).await) } => healthy,
        _ = async { tokio::join!(work, clients.browse()) } => unreachable!("onlookers never tire"),
    }
}

/// Like [`round`], for a change, whose length is not known beforehand. Workers fail throughout.
async fn under_load(
    grid: &Grid,
    clients: &Clients<'_>,
    faults: &Faults<'_>,
    load: &Load,
    rng: &mut StdRng,
    change: impl Future<Output = Result<bool>>,
) -> Result<bool> {
    let (is_over, (done, drained)) = (&Cell::new(false), tokio::sync::oneshot::channel());
    let stints = || std::iter::from_fn(|| (!is_over.get()).then(|| Instant::now() + STINT));
    let client = async |mut rng: StdRng| {
        for end in stints() {
            clients.work(end, StdRng::from_rng(&mut rng)).await;
        }
    };
    let owners = async {
        for end in stints() {
            clients.run_pipelines(end).await;
        }
    };
    let work = join_all((0..load.clients).map(|_| client(StdRng::from_rng(rng))));
    let work = async {
        tokio::join!(work, owners);
        done.send(())
    };
    let harm = async {
        for end in stints() {
            faults.harm_only_workers(end, rng).await?;
        }
        Ok(())
    };
    let storm = async { tokio::try_join!(change.inspect(|_| is_over.set(true)), harm) };
    tokio::select! {
        healthy = async { Ok(storm.await?.0 && grid.expect(Recovery::Drain, drained).await) } => healthy,
        _ = async { tokio::join!(work, clients.browse()) } => unreachable!("onlookers never tire"),
    }
}
