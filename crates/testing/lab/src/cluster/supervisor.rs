//! `lab up` and `lab down`: a cluster that outlives the command that started it.
//!
//! `up` runs itself again as a supervisor, which is the nodes' parent. The supervisor holds the claim on the
//! ports, reaps dead nodes and injects the workers' faults. It restarts nothing, and exits when `cluster.json` is deleted.

use std::{
    env,
    fs::{self, File},
    io::{self, BufRead, BufReader, Write},
    path::Path,
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};

use super::{Cluster, Manifest, WorkerFaults, pid_registry::PidRegistry};
use crate::{Assay, waiting::pause};

const READY: &str = "ready";
/// All that a lab puts in its folder, which may hold the user's files too.
const FOLDERS: [&str; 6] = ["cabal", "config", "logs", "nodes", "pids", "traffic"];

pub fn up(assay: &Assay, dir: &Path) -> Result<()> {
    fs::create_dir_all(dir).with_context(|| format!("{} cannot be made", dir.display()))?;
    let dir = dir.canonicalize()?;
    clear(&dir)?;
    fs::create_dir_all(dir.join("logs"))?;
    let mut supervisor = assay.command(env::args_os().skip(1));
    supervisor.arg("--supervise").args(PidRegistry::of(&dir).flag());
    let log = File::create(dir.join("logs/supervisor.log"))?;
    let mut supervisor = supervisor.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log).spawn()?;

    let mut said = String::new();
    BufReader::new(supervisor.stdout.take().expect("it is piped")).read_line(&mut said)?;
    if said.trim() != READY {
        supervisor.wait()?;
        let log = fs::read_to_string(dir.join("logs/supervisor.log"))?;
        bail!("the lab did not come up: {}", log.trim().trim_start_matches("error: "));
    }
    let manifest = Manifest::read(&dir)?;
    eprintln!("{} nodes are up. Stop them with `assay lab down {}`.", manifest.nodes.len(), dir.display());
    let (api, key) = (manifest.api.join(","), super::changes::grid_key(&dir)?);
    println!("export ASSAY_API={api} ASSAY_TOKEN={} ASSAY_GRID_KEY={key}", manifest.token);
    Ok(())
}

/// Removes what a lab that is down has left in `dir`.
fn clear(dir: &Path) -> Result<()> {
    let shown = dir.display();
    ensure!(
        PidRegistry::of(dir).running().is_empty(),
        "a lab is up in {shown}; run `assay lab down {shown}` first"
    );
    if dir.join("pids").is_dir() {
        let _ = fs::remove_file(Manifest::path(dir));
        FOLDERS.iter().for_each(|folder| drop(fs::remove_dir_all(dir.join(folder))));
    }
    Ok(())
}

/// The main function of the supervisor process. `watch` is called every 50 ms.
pub fn supervise(
    start: impl FnOnce() -> Result<Cluster>,
    mut watch: impl FnMut(&Cluster) -> Result<()>,
) -> Result<()> {
    // Leaves the terminal, so that closing it does not end the lab.
    nix::unistd::setsid()?;
    let mut cluster = start()?;
    // This fails if `up` was interrupted, and the cluster is then dropped.
    writeln!(io::stdout(), "{READY}")?;

    let mut worker_faults = WorkerFaults::begin(&cluster);
    while Manifest::path(cluster.dir()).exists() {
        pause(Duration::from_millis(50))?;
        cluster.reap();
        if let Err(error) = watch(&cluster) {
            tracing::warn!("the nodes could not be watched: {error:#}");
        }
        if let Err(error) = worker_faults.tick(&mut cluster) {
            tracing::warn!("a worker could not be replaced: {error:#}");
        }
    }
    Ok(())
}

pub fn down(dir: &Path) -> Result<()> {
    let lab = dir.canonicalize().ok().filter(|dir| dir.join("pids").is_dir());
    PidRegistry::of(&lab.with_context(|| format!("there is no lab in {}", dir.display()))?).stop_all()
}
