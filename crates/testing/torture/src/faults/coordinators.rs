//! Faults of the coordinators.
//!
//! Any number may be killed, paused or cut off, but only a minority may lose their disks, and that counts until they
//! have caught up. So each episode ends by waiting for all to be ready.

use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, select_all};
use rand::{RngExt, rngs::StdRng, seq::SliceRandom};
use tokio::time::{Instant, sleep};

use super::{Faults, Harm, Wound, linger, ports, rules};
use crate::{
    grid::{COMMAND_WAIT_MAX, until},
    lab::Node,
    network::Rule,
    record::{Event, Recovery},
};

/// Ample for coordinators to give up their leader and elect another.
const TIME_TO_ELECT: Duration = Duration::from_secs(8);
/// Twice the ten seconds after which five coordinators are documented to stop relying on a silent one.
const TIME_TO_DEMOTE: Duration = Duration::from_secs(20);

impl Faults<'_> {
    pub(super) async fn harm_coordinators(&self, end: Instant, mut rng: StdRng) -> Result<bool> {
        let (nodes, rng) = (&mut *self.coordinators.lock().await, &mut rng);
        while Instant::now() < end {
            linger(rng, 4.0).await;
            let mut seats: Vec<_> = (0..nodes.len()).collect();
            seats.shuffle(rng);
            // The first seats are the victims, and the leader is the one that matters most.
            if let Some(leader) = self.grid.leader(seats[0]).await.filter(|_| rng.random_bool(0.7)) {
                seats.sort_by_key(|seat| *seat != leader);
            }
            match rng.random_range(0..15) {
                0 => self.lose_majority(nodes, &seats, rng).await?,
                1 => self.lose_all(nodes, &seats, rng).await?,
                2 | 3 if self.network.is_some() => self.split(nodes, &seats, rng).await?,
                12 => self.hide_the_last_copy(nodes, &seats, rng).await?,
                13 if seats.len() >= 5 => self.restart_without_one(nodes, &seats, rng).await?,
                14 if nodes[seats[0]].disk.is_some() => self.hang_disk(nodes, &seats, rng).await?,
                _ => self.lose_minority(nodes, &seats, rng).await?,
            }
            nodes.iter_mut().try_for_each(|node| self.revive(node))?;
            let ready = seats.iter().map(|&seat| until(move || self.grid.is_ready(seat)));
            if !self.grid.expect(Recovery::Rejoin, join_all(ready)).await {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn lose_minority(&self, nodes: &mut [Node], seats: &[usize], rng: &mut StdRng) -> Result<()> {
        let (victims, survivors) = seats.split_at(rng.random_range(1..=seats.len() / 2));
        let mut wounds = Vec::new();
        for &seat in victims {
            let harm = self.any_harm(rng, |_| true);
            wounds.push((seat, self.inflict(&mut nodes[seat], harm, rng).await?));
            self.note(&format!("coordinator {harm:?}"), [&nodes[seat]]);
        }
        // The rest are healed in the thick of the election.
        if rng.random_bool(0.7) {
            self.expect_failover(survivors).await;
        }
        self.heal(nodes, wounds, rng).await
    }

    /// Cuts a minority off together, or cuts it from just one other coordinator, so that the rest see both.
    async fn split(&self, nodes: &[Node], seats: &[usize], rng: &mut StdRng) -> Result<()> {
        let Some(network) = &self.network else { return Ok(()) };
        let (victims, survivors) = seats.split_at(seats.len() / 2);
        let side = || victims.iter().map(|&seat| &nodes[seat]);
        let (near, far) = (ports(side()), ports([&nodes[survivors[0]]]));
        let link = |from: &Vec<u16>, to: &Vec<u16>| Rule::Datagrams {
            from: from.clone(),
            to: to.clone(),
            percent: 100,
        };
        let (kind, rules) = match rng.random_range(0..3) {
            0 => ("coordinators split", rules(Harm::Isolate, &near)),
            1 => ("coordinators' link cut", vec![link(&near, &far), link(&far, &near)]),
            _ => ("coordinators' link cut one way", vec![link(&near, &far)]),
        };
        let cut = network.cut(&rules).await?;
        self.note(kind, side());
        self.expect_failover(survivors).await;
        linger(rng, 8.0).await;
        cut.heal().await
    }

    async fn lose_majority(&self, nodes: &mut [Node], seats: &[usize], rng: &mut StdRng) -> Result<()> {
        // Counted from the far end, so that it is often the leader that is left alone.
        let victims = &seats[seats.len() / 2..];
        let mut wounds = Vec::new();
        for &seat in victims {
            let harm = self.any_harm(rng, Harm::puts_out_of_reach);
            wounds.push((seat, self.inflict(&mut nodes[seat], harm, rng).await?));
        }
        self.note("majority lost", victims.iter().map(|&seat| &nodes[seat]));

        let start = self.grid.record.now();
        let order = self.clients.order(rng);
        self.clients.try_submit(&order, rng.random_range(0..seats.len()), COMMAND_WAIT_MAX).await;
        self.refused.borrow_mut().push(order);
        self.grid.record.since(start, Event::NoMajority);
        self.heal(nodes, wounds, rng).await
    }

    /// Kills all of `seats`, and a minority may come back without their disks.
    async fn lose_all(&self, nodes: &mut [Node], seats: &[usize], rng: &mut StdRng) -> Result<()> {
        let mut wounds = Vec::new();
        for (place, &seat) in seats.iter().enumerate() {
            let may_lose_disk = place < nodes.len() / 2;
            let harm = self.any_harm(rng, |harm| harm == Harm::Kill || may_lose_disk && harm.loses_disk());
            wounds.push((seat, self.inflict(&mut nodes[seat], harm, rng).await?));
        }
        self.note("all coordinators killed", seats.iter().map(|&seat| &nodes[seat]));
        let start = self.grid.record.now();
        linger(rng, 2.0).await;
        self.grid.record.since(start, Event::NoMajority);
        self.heal(nodes, wounds, rng).await
    }

    /// The others must carry on, and the victim must own up to it.
    async fn hang_disk(&self, nodes: &mut [Node], seats: &[usize], rng: &mut StdRng) -> Result<()> {
        let (victim, survivors) = (seats[0], &seats[1..]);
        self.note("coordinator's disk hung", [&nodes[victim]]);
        let Some(disk) = &mut nodes[victim].disk else { return Ok(()) };
        disk.freeze()?;
        self.expect_failover(survivors).await;
        self.grid.expect(Recovery::Withdrawal, until(|| async { !self.grid.is_ready(victim).await })).await;
        linger(rng, 8.0).await;
        self.expect_failover(survivors).await;
        Ok(disk.thaw()?)
    }

    /// One stays away for long, and then all the others are killed, and a minority lose their disks. They must recover
    /// without it.
    async fn restart_without_one(&self, nodes: &mut [Node], seats: &[usize], rng: &mut StdRng) -> Result<()> {
        let (absent, rest) = (seats[0], &seats[1..]);
        let harm = self.any_harm(rng, Harm::puts_out_of_reach);
        let wound = self.inflict(&mut nodes[absent], harm, rng).await?;
        self.note("coordinator away for long", [&nodes[absent]]);
        self.expect_failover(rest).await;
        sleep(TIME_TO_DEMOTE).await;
        self.lose_all(nodes, rest, rng).await?;
        self.expect_failover(rest).await;
        wound.heal(&mut nodes[absent]).await
    }

    /// One minority misses a job, and another forgets it. The only coordinator that still has it is out of reach for
    /// long enough that the rest could elect a leader, which they must not.
    async fn hide_the_last_copy(&self, nodes: &mut [Node], seats: &[usize], rng: &mut StdRng) -> Result<()> {
        let (keeper, (forgetful, behind)) = (seats[0], seats[1..].split_at((seats.len() - 1) / 2));
        let mut wounds = Vec::new();
        for &seat in behind.iter().take(forgetful.len()) {
            let harm = self.any_harm(rng, Harm::puts_out_of_reach);
            wounds.push((seat, self.inflict(&mut nodes[seat], harm, rng).await?));
        }
        self.expect_failover(&[keeper]).await;
        let order = self.clients.order(rng);
        let job = self.clients.try_submit(&order, keeper, COMMAND_WAIT_MAX).await;
        self.refused.borrow_mut().push(order);

        let harm = self.any_harm(rng, Harm::puts_out_of_reach);
        let hidden = self.inflict(&mut nodes[keeper], harm, rng).await?;
        for &seat in forgetful {
            let harm = if rng.random_bool(0.8) { Harm::Restore } else { Harm::Wipe };
            wounds.push((seat, self.inflict(&mut nodes[seat], harm, rng).await?));
        }
        self.note("last copy hidden", [&nodes[keeper]]);
        self.heal(nodes, wounds, rng).await?;
        sleep(TIME_TO_ELECT).await;
        if let Some(job) = job {
            self.grid.status(forgetful[0], &job).await;
        }
        hidden.heal(&mut nodes[keeper]).await
    }

    async fn expect_failover(&self, survivors: &[usize]) {
        let write = async |seat| self.grid.invite(seat, ["probe".to_owned()]).await.ok().is_some();
        let writes = survivors.iter().map(|&seat| Box::pin(until(move || write(seat))));
        self.grid.expect(Recovery::Failover, select_all(writes)).await;
    }

    /// Heals one by one, in any order. Some crash again while they rejoin.
    async fn heal(
        &self,
        nodes: &mut [Node],
        mut wounds: Vec<(usize, Wound)>,
        rng: &mut StdRng,
    ) -> Result<()> {
        wounds.shuffle(rng);
        let seconds_max = 6.0 / wounds.len() as f64;
        for (seat, wound) in wounds {
            let node = &mut nodes[seat];
            linger(rng, seconds_max).await;
            let again = matches!(wound, Wound::Dead) && rng.random_bool(0.25);
            wound.heal(node).await?;
            if again {
                linger(rng, 1.0).await;
                self.inflict(node, Harm::Kill, rng).await?.heal(node).await?;
                self.note("coordinator killed while rejoining", [&*node]);
            }
        }
        Ok(())
    }
}
