//! Faults of the workers, of any kind and in any number, and a steady supply of liars.

use std::{fs, os::unix::fs::FileExt, path::Path, time::Duration};

use anyhow::{Context, Result};
use futures::future::join_all;
use nix::sys::signal::Signal;
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use tokio::{
    process::Command,
    time::{Instant, sleep},
};

use super::{Faults, random_delay};
use crate::{
    grid::{GridClient, output},
    lab::Node,
    record::RecordedEvent,
};

#[rustfmt::skip]
const LIARS: [&str; 19] = [
    "always", "once", "three", "everywhere", "sleeper", "voucher", "lazy", "accuser",
    "corrupt", "withhold", "stall", "malformed", "huge", "reject", "leave", "sybil",
    "split", "hide", "respell",
];
const STAGES: [&str; 6] = ["", "", "@count", "@shuffle", "@graph", "@summarize"];

/// Accounts for newcomers, made beforehand because they must be able to arrive during an outage.
pub(super) async fn invitations(grid: &GridClient, name: &str) -> Result<Vec<String>> {
    let reply = grid.invite(0, (0..1_000).map(|index| format!("{name}-{index}"))).await;
    reply.ok().cloned().with_context(|| format!("cannot invite workers: {reply:?}"))
}

impl Faults<'_> {
    /// One fault after another, each of a single worker.
    pub(super) async fn fail_workers(&self, end: Instant, mut rng: StdRng) -> Result<()> {
        let rng = &mut rng;
        while Instant::now() < end {
            random_delay(rng, 1.0).await;
            let node = &mut *self.workers.choose(rng).context("there are no workers")?.lock().await;
            self.restart_if_crashed(node)?;
            match rng.random_range(0..12) {
                _ if node.pid().is_none() => {}
                0..3 => self.corrupt_files(node, rng),
                3 => self.slow(node, rng).await?,
                4 if self.network.is_some() => self.fill_disk(node, rng).await?,
                _ => {
                    let fault = self.any_fault(rng, |_| true);
                    let active = self.inject(node, fault, rng).await?;
                    self.note(&format!("worker {fault:?}"), [&*node]);
                    random_delay(rng, 12.0).await;
                    active.heal(node).await?;
                }
            }
        }
        Ok(())
    }

    /// Now and then 40% of the fleet, or all of it, vanishes at once, and new workers come instead.
    pub(super) async fn replace_fleets(&self, end: Instant, mut rng: StdRng) -> Result<()> {
        let rng = &mut rng;
        loop {
            let due = Instant::now() + Duration::from_secs_f64(rng.random_range(2.0..40.0));
            if due >= end {
                return Ok(());
            }
            tokio::time::sleep_until(due).await;
            let (kind, share) =
                if rng.random_bool(0.4) { ("fleet replaced", 1.0) } else { ("mass loss", 0.4) };
            let count = (self.workers.len() as f64 * share).ceil() as usize;
            let mut nodes = join_all(self.workers.sample(rng, count).map(|worker| worker.lock())).await;
            for node in &mut nodes {
                self.restart_if_crashed(node)?;
                node.kill().await?;
            }
            self.note(kind, nodes.iter().map(|node| &**node));
            random_delay(rng, 3.0).await;
            nodes.iter_mut().try_for_each(|node| self.replace(node, rng))?;
        }
    }

    /// Replaces each liar that has exited, as one does when its account is suspended.
    pub(super) async fn recruit_liars(&self, end: Instant, mut rng: StdRng) -> Result<()> {
        while Instant::now() < end {
            for mut node in self.workers.iter().filter_map(|worker| worker.try_lock().ok()) {
                if node.liar.is_some() && (node.exited().is_some() || node.pid().is_none()) {
                    self.replace(&mut node, &mut rng)?;
                }
            }
            sleep(Duration::from_secs(2)).await;
        }
        Ok(())
    }

    /// Has every worker start with a new invitation from now on. This grid has no domain name, so a
    /// worker that has lost its folder can find only the coordinators that its invitation names.
    pub(super) async fn invite_afresh(&self) -> Result<()> {
        let mut fresh = invitations(self.grid, &format!("newcomer-{}", self.grid.record.now())).await?;
        for (worker, invitation) in self.workers.iter().zip(fresh.split_off(fresh.len() / 2)) {
            *worker.lock().await.option("--invitation")? = invitation;
        }
        self.invitations.replace(fresh);
        Ok(())
    }

    /// Starts a worker with a new key and account in a dead one's place. A liar's successor lies too, in some other way.
    fn replace(&self, node: &mut Node, rng: &mut StdRng) -> Result<()> {
        node.wipe()?;
        node.back_up()?;
        let key: String = (0..32).map(|_| format!("{:02x}", rng.random::<u8>())).collect();
        fs::write(node.option("--key-file")?, key)?;
        if let Some(invitation) = self.invitations.borrow_mut().pop() {
            *node.option("--invitation")? = invitation;
        }
        if node.liar.is_some() {
            let (kind, stage) = (rng.random_range(0..LIARS.len()), rng.random_range(0..STAGES.len()));
            let liar = format!("{}{}", LIARS[kind], STAGES[stage]);
            node.option("--liar")?.clone_from(&liar);
            self.grid.record.note(RecordedEvent::Recruited { node: node.name.clone(), liar });
        }
        node.start()
    }

    /// Damages the data files of a running worker. It counts as a fault only if there were some.
    fn corrupt_files(&self, node: &Node, rng: &mut StdRng) {
        let data = node.files().into_iter().filter(|file| file.components().count() > 1);
        if data.filter(|file| damage(&node.dir.join(file), rng).is_some()).count() > 0 {
            self.note("worker's files rot", [node]);
        }
    }

    /// Lets a worker run for a tenth of the time.
    async fn slow(&self, node: &Node, rng: &mut StdRng) -> Result<()> {
        self.note("worker slow", [node]);
        for _ in 0..rng.random_range(2..20) {
            node.signal(Signal::SIGSTOP)?;
            sleep(Duration::from_millis(270)).await;
            node.signal(Signal::SIGCONT)?;
            sleep(Duration::from_millis(30)).await;
        }
        Ok(())
    }

    /// Restarts a worker on a disk that is too small for most outputs, and later on its own again.
    async fn fill_disk(&self, node: &mut Node, rng: &mut StdRng) -> Result<()> {
        node.kill().await?;
        output(Command::new("mount").args(["-t", "tmpfs", "-o", "size=64k", "full"]).arg(&node.dir)).await?;
        node.start()?;
        self.note("worker out of disk", [&*node]);
        sleep(Duration::from_secs(1)).await;
        random_delay(rng, 8.0).await;
        self.restart_if_crashed(node)?;
        node.kill().await?;
        output(Command::new("umount").arg("--lazy").arg(&node.dir)).await?;
        node.start()
    }
}

/// Flips a bit of a file, cuts it short or deletes it. Its owner may have deleted it first.
pub(super) fn damage(path: &Path, rng: &mut StdRng) -> Option<()> {
    let file = fs::File::options().read(true).write(true).open(path).ok()?;
    let length = file.metadata().ok().map(|file| file.len()).filter(|length| *length > 0)?;
    let (at, mut byte) = (rng.random_range(0..length), [0]);
    match rng.random_range(0..6) {
        0 => fs::remove_file(path),
        1 => file.set_len(at),
        _ => file.read_exact_at(&mut byte, at).and_then(|()| file.write_all_at(&[byte[0] ^ 1], at)),
    }
    .ok()
}
