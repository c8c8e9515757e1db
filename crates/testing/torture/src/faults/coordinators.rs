//! Faults of the coordinators.
//!
//! Any number may be killed, paused or cut off, but only a minority may lose their disks, and that counts until they
//! have caught up. So each episode ends by waiting for all to be ready.

use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, select_all};
use rand::{RngExt, rngs::StdRng, seq::SliceRandom};
use tokio::time::{Instant, sleep};

use super::{ActiveFault, FaultKind, Faults, random_delay, rules, tags};
use crate::{
    grid::{COMMAND_WAIT_MAX, until},
    lab::Node,
    network::DropRule,
    record::{RecordedEvent, Recovery},
    sockets::Tag,
};

/// Ample for coordinators to give up their leader and elect another.
const TIME_TO_ELECT: Duration = Duration::from_secs(8);
/// Twice the ten seconds after which five coordinators are documented to stop relying on a silent one.
const TIME_TO_DEMOTE: Duration = Duration::from_secs(20);

impl Faults<'_> {
    pub(super) async fn fail_coordinators(&self, end: Instant, mut rng: StdRng) -> Result<bool> {
        let (nodes, rng) = (&mut *self.coordinators.lock().await, &mut rng);
        while Instant::now() < end {
            random_delay(rng, 4.0).await;
            let mut shuffled: Vec<_> = (0..nodes.len()).collect();
            shuffled.shuffle(rng);
            // The first of these are the victims, and the leader is the one that matters most.
            if let Some(leader) = self.grid.leader(shuffled[0]).await.filter(|_| rng.random_bool(0.7)) {
                shuffled.sort_by_key(|index| *index != leader);
            }
            match rng.random_range(0..15) {
                0 => self.lose_majority(nodes, &shuffled, rng).await?,
                1 => self.lose_all(nodes, &shuffled, rng).await?,
                2 | 3 if self.network.is_some() => self.split(nodes, &shuffled, rng).await?,
                12 => self.hide_the_last_copy(nodes, &shuffled, rng).await?,
                13 if shuffled.len() >= 5 => self.restart_without_one(nodes, &shuffled, rng).await?,
                14 if nodes[shuffled[0]].disk.is_some() => self.hang_disk(nodes, &shuffled, rng).await?,
                _ => self.lose_minority(nodes, &shuffled, rng).await?,
            }
            nodes.iter_mut().try_for_each(|node| self.restart_if_crashed(node))?;
            let ready = shuffled.iter().map(|&index| until(move || self.grid.is_ready(index)));
            if !self.grid.expect(Recovery::Rejoin, join_all(ready)).await {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn lose_minority(&self, nodes: &mut [Node], shuffled: &[usize], rng: &mut StdRng) -> Result<()> {
        let (victims, survivors) = shuffled.split_at(rng.random_range(1..=shuffled.len() / 2));
        let mut active_faults = Vec::new();
        for &index in victims {
            let fault = self.any_fault(rng, |_| true);
            active_faults.push((index, self.inject(&mut nodes[index], fault, rng).await?));
            self.note(&format!("coordinator {fault:?}"), [&nodes[index]]);
        }
        // The rest are healed in the middle of the election.
        if rng.random_bool(0.7) {
            self.expect_failover(survivors).await;
        }
        self.heal(nodes, active_faults, rng).await
    }

    /// Cuts a minority off together, or cuts it from just one other coordinator, so that the rest see both.
    async fn split(&self, nodes: &[Node], shuffled: &[usize], rng: &mut StdRng) -> Result<()> {
        let Some(network) = &self.network else { return Ok(()) };
        let (victims, survivors) = shuffled.split_at(shuffled.len() / 2);
        let side = || victims.iter().map(|&index| &nodes[index]);
        let (near, far) = (tags(side()), tags([&nodes[survivors[0]]]));
        let link =
            |from: &Vec<Tag>, to: &Vec<Tag>| DropRule { from: from.clone(), to: to.clone(), percent: 100 };
        let (kind, rules) = match rng.random_range(0..3) {
            0 => ("coordinators split", rules(FaultKind::Isolate, &near)),
            1 => ("coordinators' link cut", vec![link(&near, &far), link(&far, &near)]),
            _ => ("coordinators' link cut one way", vec![link(&near, &far)]),
        };
        let cut = network.cut(&rules).await?;
        self.note(kind, side());
        self.expect_failover(survivors).await;
        random_delay(rng, 8.0).await;
        cut.heal().await
    }

    async fn lose_majority(&self, nodes: &mut [Node], shuffled: &[usize], rng: &mut StdRng) -> Result<()> {
        // Counted from the far end, so that it is often the leader that is left alone.
        let victims = &shuffled[shuffled.len() / 2..];
        let mut active_faults = Vec::new();
        for &index in victims {
            let fault = self.any_fault(rng, FaultKind::puts_out_of_reach);
            active_faults.push((index, self.inject(&mut nodes[index], fault, rng).await?));
        }
        self.note("majority lost", victims.iter().map(|&index| &nodes[index]));

        let start = self.grid.record.now();
        let order = self.clients.order(rng);
        self.clients.try_submit(&order, rng.random_range(0..shuffled.len()), COMMAND_WAIT_MAX).await;
        self.refused.borrow_mut().push(order);
        self.grid.record.since(start, RecordedEvent::NoMajority);
        self.heal(nodes, active_faults, rng).await
    }

    /// Kills all of `shuffled`, and a minority may come back without their disks.
    async fn lose_all(&self, nodes: &mut [Node], shuffled: &[usize], rng: &mut StdRng) -> Result<()> {
        let mut active_faults = Vec::new();
        for (position, &index) in shuffled.iter().enumerate() {
            let may_lose_disk = position < nodes.len() / 2;
            let fault =
                self.any_fault(rng, |fault| fault == FaultKind::Kill || may_lose_disk && fault.loses_disk());
            active_faults.push((index, self.inject(&mut nodes[index], fault, rng).await?));
        }
        self.note("all coordinators killed", shuffled.iter().map(|&index| &nodes[index]));
        let start = self.grid.record.now();
        random_delay(rng, 2.0).await;
        self.grid.record.since(start, RecordedEvent::NoMajority);
        self.heal(nodes, active_faults, rng).await
    }

    /// The others must carry on, and the victim must report that it is not ready.
    async fn hang_disk(&self, nodes: &mut [Node], shuffled: &[usize], rng: &mut StdRng) -> Result<()> {
        let (victim, survivors) = (shuffled[0], &shuffled[1..]);
        self.note("coordinator's disk hung", [&nodes[victim]]);
        let Some(disk) = &mut nodes[victim].disk else { return Ok(()) };
        disk.freeze()?;
        self.expect_failover(survivors).await;
        self.grid.expect(Recovery::Withdrawal, until(|| async { !self.grid.is_ready(victim).await })).await;
        random_delay(rng, 8.0).await;
        self.expect_failover(survivors).await;
        Ok(disk.thaw()?)
    }

    /// One stays away for long, and then all the others are killed, and a minority lose their disks. They must recover
    /// without it.
    async fn restart_without_one(
        &self,
        nodes: &mut [Node],
        shuffled: &[usize],
        rng: &mut StdRng,
    ) -> Result<()> {
        let (absent, rest) = (shuffled[0], &shuffled[1..]);
        let fault = self.any_fault(rng, FaultKind::puts_out_of_reach);
        let active = self.inject(&mut nodes[absent], fault, rng).await?;
        self.note("coordinator away for long", [&nodes[absent]]);
        self.expect_failover(rest).await;
        sleep(TIME_TO_DEMOTE).await;
        self.lose_all(nodes, rest, rng).await?;
        self.expect_failover(rest).await;
        active.heal(&mut nodes[absent]).await
    }

    /// One minority misses a job, and another forgets it. The only coordinator that still has it is out of reach for
    /// long enough that the rest could elect a leader, which they must not.
    async fn hide_the_last_copy(
        &self,
        nodes: &mut [Node],
        shuffled: &[usize],
        rng: &mut StdRng,
    ) -> Result<()> {
        let (last_copy, (rolled_back, behind)) =
            (shuffled[0], shuffled[1..].split_at((shuffled.len() - 1) / 2));
        let mut active_faults = Vec::new();
        for &index in behind.iter().take(rolled_back.len()) {
            let fault = self.any_fault(rng, FaultKind::puts_out_of_reach);
            active_faults.push((index, self.inject(&mut nodes[index], fault, rng).await?));
        }
        self.expect_failover(&[last_copy]).await;
        let order = self.clients.order(rng);
        let job = self.clients.try_submit(&order, last_copy, COMMAND_WAIT_MAX).await;
        self.refused.borrow_mut().push(order);

        let fault = self.any_fault(rng, FaultKind::puts_out_of_reach);
        let hidden = self.inject(&mut nodes[last_copy], fault, rng).await?;
        for &index in rolled_back {
            let fault = if rng.random_bool(0.8) { FaultKind::Restore } else { FaultKind::Wipe };
            active_faults.push((index, self.inject(&mut nodes[index], fault, rng).await?));
        }
        self.note("last copy hidden", [&nodes[last_copy]]);
        self.heal(nodes, active_faults, rng).await?;
        sleep(TIME_TO_ELECT).await;
        if let Some(job) = job {
            self.grid.status(rolled_back[0], &job).await;
        }
        hidden.heal(&mut nodes[last_copy]).await
    }

    pub(super) async fn expect_failover(&self, survivors: &[usize]) {
        let write = async |index| self.grid.invite(index, ["probe".to_owned()]).await.ok().is_some();
        let writes = survivors.iter().map(|&index| Box::pin(until(move || write(index))));
        self.grid.expect(Recovery::Failover, select_all(writes)).await;
    }

    /// Heals one by one, in any order. Some crash again while they rejoin.
    async fn heal(
        &self,
        nodes: &mut [Node],
        mut active_faults: Vec<(usize, ActiveFault)>,
        rng: &mut StdRng,
    ) -> Result<()> {
        active_faults.shuffle(rng);
        let seconds_max = 6.0 / active_faults.len() as f64;
        for (index, active) in active_faults {
            let node = &mut nodes[index];
            random_delay(rng, seconds_max).await;
            let again = matches!(active, ActiveFault::Dead) && rng.random_bool(0.25);
            active.heal(node).await?;
            if again {
                random_delay(rng, 1.0).await;
                self.inject(node, FaultKind::Kill, rng).await?.heal(node).await?;
                self.note("coordinator killed while rejoining", [&*node]);
            }
        }
        Ok(())
    }
}
