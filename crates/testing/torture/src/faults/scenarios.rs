//! Troubles that take more than one node, or an operator. Each is played by itself, under load and the workers' faults.

use std::{fs, path::Path, pin::pin, time::Duration};

use anyhow::{Context, Result, bail};
use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream,
};
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    process::Command,
    time::{sleep, timeout},
};

use super::{Faults, notaries, random_delay, tags};
use crate::{
    grid::{COMMAND_WAIT_MAX, assay, output, until},
    lab::Node,
    record::{RecordedEvent, Recovery},
};

/// How long a trouble lasts: several jobs, and a few of the nodes' periodic checks.
const SPAN: Duration = Duration::from_secs(6);
/// Longer than any run, and shorter than [`CLOCK_ERROR_DAYS`].
const RETENTION_DAYS: u64 = 30;
const CLOCK_ERROR_DAYS: i64 = 400;
/// Room for a few tasks of the default load, and not for all of its jobs.
const SMALL_WORKER_DISK: &str = "2MB";
const USUAL_WORKER_DISK: &str = "20GB";
const DELETIONS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Scenario {
    /// Another program fills each disk that a coordinator shares with a notary.
    SharedDisksFull,
    /// The leader's date is a year off, and so is a notary's.
    WrongClocks,
    /// The leader can call the others, but they cannot call it.
    LeaderCannotBeDialled,
    /// A command arrives after the one that corrected it.
    LateCommand,
    /// Jobs are deleted while a notary is down.
    Deletion,
    /// The jobs do not fit on the volunteers' disks together.
    SmallWorkerDisks,
    /// The runbook's backup, and then a restore of every host.
    WholeRestore,
}

impl Scenario {
    pub const ALL: [Self; 7] = {
        use Scenario::*;
        [
            SharedDisksFull,
            WrongClocks,
            LeaderCannotBeDialled,
            LateCommand,
            Deletion,
            SmallWorkerDisks,
            WholeRestore,
        ]
    };
}

impl Faults<'_> {
    /// The part that happens while clients start jobs. Returns whether the grid recovered.
    pub async fn play(&self, scenario: Scenario, lab: &Path, rng: &mut StdRng) -> Result<bool> {
        sleep(SPAN / 3).await;
        match scenario {
            Scenario::SharedDisksFull => self.fill_shared_disks(lab).await?,
            Scenario::WrongClocks => self.set_wrong_clocks(rng).await?,
            Scenario::LeaderCannotBeDialled => self.refuse_dials_to_leader().await?,
            Scenario::LateCommand => self.deliver_late_command(rng).await?,
            Scenario::Deletion => self.delete_jobs(rng).await?,
            Scenario::SmallWorkerDisks => {
                self.set_worker_disks(SMALL_WORKER_DISK).await?;
                self.note("workers' disks small", []);
                sleep(SPAN).await;
            }
            Scenario::WholeRestore => self.back_up_hosts(lab, rng).await?,
        }
        Ok(self.expect_all_ready().await)
    }

    /// The part that happens once all jobs have ended.
    pub async fn conclude(&self, scenario: Scenario, lab: &Path) -> Result<bool> {
        match scenario {
            Scenario::SmallWorkerDisks => self.set_worker_disks(USUAL_WORKER_DISK).await.map(|()| true),
            Scenario::WholeRestore => {
                self.restore_hosts(lab).await?;
                Ok(self.expect_all_ready().await
                    && self.grid.expect(Recovery::Drain, self.clients.await_every_job()).await
                    && self.grid.expect(Recovery::Drain, self.note_forgotten()).await)
            }
            _ => Ok(true),
        }
    }

    async fn expect_all_ready(&self) -> bool {
        let ready = (0..self.grid.coordinators()).map(|via| until(move || self.grid.is_ready(via)));
        self.grid.expect(Recovery::Rejoin, join_all(ready)).await
    }

    /// Repeats an operator's command until the grid takes it.
    async fn insist(&self, words: &str) -> bool {
        self.grid.expect(Recovery::Change, until(|| async { self.grid.operate(words).await.is_ok() })).await
    }

    async fn find_leader(&self) -> Result<usize> {
        let asking = async {
            loop {
                match self.grid.leader(0).await {
                    Some(leader) => return leader,
                    None => sleep(SPAN / 60).await,
                }
            }
        };
        timeout(self.grid.recovery_timeout, asking).await.context("the grid has no leader")
    }

    /// A coordinator gives up the room that it has held back, and that is taken too. Only then may it exit.
    async fn fill_shared_disks(&self, lab: &Path) -> Result<()> {
        if self.network.is_none() {
            return Ok(());
        }
        let (mut coordinators, mut notaries) = (self.coordinators.lock().await, self.notaries.lock().await);
        let mut hosts: Vec<_> =
            coordinators.iter_mut().zip(&mut notaries.nodes).map(<[_; 2]>::from).collect();
        let disk = |host: usize| lab.join(format!("shared-disk-{host}"));
        for (host, nodes) in hosts.iter_mut().enumerate() {
            Node::move_to_shared_disk(nodes, &disk(host)).await?;
        }
        self.expect_all_ready().await;
        sleep(SPAN / 3).await;
        for is_again in [false, true] {
            hosts.iter().try_for_each(|[_, notary]| notary.fill_disk())?;
            self.note("shared disks full", hosts.iter().flatten().map(|node| &**node));
            sleep(SPAN).await;
            if !is_again {
                hosts.iter_mut().flatten().try_for_each(|node| self.restart_if_crashed(node))?;
            }
        }
        hosts.iter().try_for_each(|[_, notary]| notary.free_disk())?;
        sleep(SPAN / 3).await;
        for [coordinator, notary] in &mut hosts {
            self.restart_if_crashed(notary)?;
            if coordinator.exited().is_some() {
                coordinator.start()?;
            }
        }
        self.expect_all_ready().await;
        self.expect_failover(&[0]).await;
        for (host, nodes) in hosts.iter_mut().enumerate() {
            try_join_all(nodes.iter_mut().map(|node| node.move_back())).await?;
            output(Command::new("umount").arg(disk(host))).await?;
        }
        Ok(())
    }

    /// If a date could hurry the retention period, results would be lost, which the clients find out.
    async fn set_wrong_clocks(&self, rng: &mut StdRng) -> Result<()> {
        let Ok(library) =
            output(Command::new("faketime").args(["-m", "-f", "+0", "printenv", "LD_PRELOAD"])).await
        else {
            eprintln!("No wrong clocks: they need `faketime`.");
            return Ok(());
        };
        self.insist(&format!("retention set {RETENTION_DAYS}d")).await;
        let (mut coordinators, mut notaries) = (self.coordinators.lock().await, self.notaries.lock().await);
        let notary = rng.random_range(0..notaries.nodes.len());
        // Any of them may come to lead, so all have clocks that can be set while they run.
        for node in coordinators.iter_mut().chain([&mut notaries.nodes[notary]]) {
            node.restart_with_clock(Some(String::from_utf8_lossy(&library).trim())).await?;
        }
        self.expect_all_ready().await;
        // That was a cold start, after which nothing would expire by any clock.
        self.insist("cluster confirm").await;
        for days in [CLOCK_ERROR_DAYS, -CLOCK_ERROR_DAYS] {
            let victims = [&coordinators[self.find_leader().await?], &notaries.nodes[notary]];
            victims.iter().try_for_each(|node| node.set_clock(days))?;
            self.note("wrong clocks", victims);
            sleep(SPAN).await;
            victims.iter().try_for_each(|node| node.set_clock(0))?;
        }
        sleep(SPAN / 3).await;
        for node in coordinators.iter_mut().chain([&mut notaries.nodes[notary]]) {
            self.restart_if_crashed(node)?;
            node.restart_with_clock(None).await?;
        }
        Ok(())
    }

    async fn refuse_dials_to_leader(&self) -> Result<()> {
        let Some(network) = &self.network else { return Ok(()) };
        let (nodes, leader) = (self.coordinators.lock().await, self.find_leader().await?);
        let cut = network.refuse_dials(tags([&nodes[leader]])[0]).await?;
        self.note("leader cannot be dialled", [&nodes[leader]]);
        sleep(SPAN).await;
        self.expect_failover(&Vec::from_iter((0..nodes.len()).filter(|&index| index != leader))).await;
        cut.heal().await
    }

    async fn deliver_late_command(&self, rng: &mut StdRng) -> Result<()> {
        let address = self.grid.address(rng.random_range(0..self.grid.coordinators()));
        let proxy = TcpListener::bind("127.0.0.1:0").await?;
        let mistake = format!("retention set {CLOCK_ERROR_DAYS}d --api http://{}", proxy.local_addr()?);
        let held = tokio::select! {
            held = hold_first_write(&proxy, &address) => held?,
            ended = self.grid.operate(&mistake) => bail!("a command ended before it could be held up: {ended:?}"),
        };
        if !self.insist(&format!("retention set {RETENTION_DAYS}d")).await {
            return Ok(());
        }
        let mut coordinator = TcpStream::connect(&address).await?;
        coordinator.write_all(&held).await?;
        timeout(COMMAND_WAIT_MAX, coordinator.read_u8()).await.context("a late command got no answer")??;
        self.note("late command", []);
        let kept = self.grid.operate("retention show").await?["seconds"].as_u64();
        self.grid
            .record
            .note(RecordedEvent::LateCommand { took_effect: kept != Some(RETENTION_DAYS * 86_400) });
        Ok(())
    }

    async fn delete_jobs(&self, rng: &mut StdRng) -> Result<()> {
        let (nodes, earlier) = (&mut self.notaries.lock().await.nodes, self.clients.jobs_of_earlier_rounds());
        let (jobs, absent) =
            (Vec::from_iter(earlier.sample(rng, DELETIONS)), rng.random_range(0..nodes.len()));
        nodes[absent].kill().await?;
        self.note("deletion with a notary down", [&nodes[absent]]);
        for &job in &jobs {
            if self.insist(&format!("job delete {job}")).await {
                self.grid.record.note(RecordedEvent::Deleted { job: job.clone() });
            }
        }
        random_delay(rng, 8.0).await;
        nodes[absent].start()?;
        let is_erased = || async {
            nodes.iter().flat_map(notaries::stored).all(|key| !jobs.contains(&&key.job.to_string()))
        };
        self.grid.expect(Recovery::Erasure, until(is_erased)).await;
        Ok(())
    }

    async fn set_worker_disks(&self, size: &str) -> Result<()> {
        for worker in &self.workers {
            let node = &mut *worker.lock().await;
            self.restart_if_crashed(node)?;
            node.set_option("--disk", size);
            if node.pid().is_some() {
                node.kill().await?;
                node.start()?;
            }
        }
        Ok(())
    }

    async fn back_up_hosts(&self, lab: &Path, rng: &mut StdRng) -> Result<()> {
        let (mut coordinators, mut notaries) = (self.coordinators.lock().await, self.notaries.lock().await);
        notaries.before_backup = notaries.stored();
        self.backup_began.set(self.grid.record.now());
        self.insist("cluster begin-backup").await;
        fs::create_dir(lab.join("backup"))?;
        for node in coordinators.iter_mut().chain(&mut notaries.nodes) {
            random_delay(rng, 2.0).await;
            let mut save = assay(&format!("backup-host --{}", node.role));
            save.arg(&*node.option("--config")?).arg(lab.join("backup").join(&node.name));
            // A notary that was wiped just before tells its operator to try again.
            let saving = async {
                loop {
                    match output(&mut save).await {
                        Err(why) if why.to_string().contains("does not have its share yet") => {}
                        saved => return saved,
                    }
                }
            };
            timeout(self.grid.recovery_timeout, saving)
                .await
                .context("a host could not be backed up in time")??;
        }
        self.insist("cluster end-backup").await;
        Ok(())
    }

    async fn restore_hosts(&self, lab: &Path) -> Result<()> {
        let (mut coordinators, mut notaries) = (self.coordinators.lock().await, self.notaries.lock().await);
        notaries.pending_repair = None;
        let mut nodes: Vec<_> = coordinators.iter_mut().chain(&mut notaries.nodes).collect();
        try_join_all(nodes.iter_mut().map(|node| node.kill())).await?;
        let incarnation: u64 = rand::random();
        for node in &mut nodes {
            node.wipe()?;
            let mut restore =
                assay(&format!("restore --whole-grid --incarnation {incarnation} --{}", node.role));
            output(restore.arg(&*node.option("--config")?).arg(lab.join("backup").join(&node.name))).await?;
            // A later fault must not bring back a disk of the history that has been given up.
            node.back_up()?;
        }
        fs::remove_dir_all(lab.join("backup"))?;
        self.grid.record.since(self.backup_began.get(), RecordedEvent::Forgotten);
        self.note("whole grid restored", nodes.iter().map(|node| &**node));
        nodes.iter_mut().try_for_each(|node| node.start())
    }
}

/// Passes a client's requests on to `address`, until one would change something. Returns that one, unsent.
async fn hold_first_write(proxy: &TcpListener, address: &str) -> Result<Vec<u8>> {
    let clients = stream::repeat(()).then(|()| proxy.accept());
    let relays = clients.map(async |client| relay_reads(client?.0, address).await).buffer_unordered(8);
    let mut relays = pin!(relays);
    loop {
        if let Some(held) = relays.next().await.transpose()?.flatten() {
            return Ok(held);
        }
    }
}

async fn relay_reads(mut client: TcpStream, address: &str) -> io::Result<Option<Vec<u8>>> {
    let mut server = TcpStream::connect(address).await?;
    let ((mut requests, mut to_client), (mut replies, mut to_server)) = (client.split(), server.split());
    let forwarding = async {
        let mut request = Vec::new();
        while requests.read_buf(&mut request).await? > 0 {
            let is_read = request.starts_with(b"GET ");
            if is_read && request.ends_with(b"\r\n\r\n") {
                to_server.write_all(&std::mem::take(&mut request)).await?;
            } else if !is_read && request.ends_with(b"}") {
                return Ok(Some(request));
            }
        }
        Ok(None)
    };
    tokio::select! {
        held = forwarding => held,
        _ = io::copy(&mut replies, &mut to_client) => Ok(None),
    }
}
