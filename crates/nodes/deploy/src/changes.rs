//! The changes that a running grid takes: more hosts, fewer hosts, and new secrets.
//!
//! Each makes a new revision of the [`Grid`], which is the operator's `grid.toml`. Nothing here touches a host: the
//! operator installs the new settings on one host after another.
//!
//! Removing a host and replacing a secret each take two steps, because the second is safe only once the hosts have the
//! first. The second step therefore needs a [`GridStatus`]: the running grid's state, asked for twice in a row because
//! one answer can be stale. Both answers must allow the step.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, anyhow, ensure};
use assay_api::{ClusterStatus, NodeHealth, NodeState};
use assay_commitment::{Hash, NodeId, SecretKey};
use assay_protocol::{KeyChange, RetiredKey, Revocation};

use crate::{Grid, GridStatus, Node};

/// Fewer coordinators survive no failure, and fewer notaries cannot keep three copies of a result.
const STAYING_MIN: usize = 3;
/// Five, and two more while those replace others.
const COORDINATORS_MAX: usize = 7;
/// How long after a rotation the old key's capabilities count. A coordinator goes on signing with the old key until
/// it has the new settings, so the operator must install those within this time.
const OLD_KEY_GRACE: Duration = Duration::from_secs(24 * 3600);

/// A secret that can be replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Secret {
    /// Signs receipts, capabilities
    SigningKey,
    /// Keeps workers from forging seals
    TallySecret,
    /// The operator's own token. A new one voids every other token too
    RootToken,
}

impl Grid {
    /// Makes these settings a new revision.
    pub fn revise(&mut self) {
        self.changes.revision += 1;
        self.revision_ids.push(rand::random());
    }

    /// Fails if `node` has answered, with other settings than these.
    fn check_runs_these_settings(&self, node: &NodeHealth) -> Result<()> {
        ensure!(
            !node.is_certificate_refused(),
            "{} is up, but its certificate is refused: install its folder",
            node.name
        );
        let Some(revision) = node.revision else { return Ok(()) };
        ensure!(
            has_come_through((self.changes.revision, &self.revision_ids), (revision, node.revision_id)),
            "{} runs settings that this folder did not write, so this is an older copy of it: use the newest",
            node.name
        );
        ensure!(revision == self.changes.revision, "{}", has_old_settings(node));
        Ok(())
    }

    /// Adds nodes. Each coordinator gets a member id, its number in Raft, that no other has ever had.
    pub fn add(&mut self, coordinators: Vec<Node>, notaries: Vec<Node>) -> Result<()> {
        let count = self.coordinators.len() + coordinators.len();
        ensure!(
            count != 2,
            "two coordinators stop when either does, which is worse than one: add two hosts at once"
        );
        ensure!(
            count <= COORDINATORS_MAX,
            "a grid has at most {COORDINATORS_MAX} coordinators: add notaries alone"
        );
        for coordinator in coordinators {
            let member_id = Some(self.new_member_id()?);
            self.coordinators.push(Node { member_id, ..coordinator });
        }
        self.notaries.extend(notaries);
        self.revise();
        Ok(())
    }

    fn new_member_id(&mut self) -> Result<usize> {
        let member_id = self.fix_member_ids();
        ensure!(
            member_id < assay_coordinator::MEMBER_IDS_MAX,
            "this grid has used all its {member_id} member ids. A new machine can still take a dead one's address and folder"
        );
        self.member_ids_used = Some(member_id + 1);
        Ok(member_id)
    }

    /// Records the member id of each original coordinator, which until now was its place in the list. Returns the
    /// first member id that is unused.
    fn fix_member_ids(&mut self) -> usize {
        for (place, node) in self.coordinators.iter_mut().enumerate() {
            node.member_id.get_or_insert(place);
        }
        self.member_ids_used = self.first_unused_member_id();
        self.member_ids_used.unwrap_or(0)
    }

    /// `None` until the grid gains or loses a coordinator. In a file that was mended by hand, the count may be behind.
    pub(crate) fn first_unused_member_id(&self) -> Option<usize> {
        let above_all = self.coordinators.iter().filter_map(|node| node.member_id).max().map(|id| id + 1);
        above_all.max(self.member_ids_used)
    }

    /// Puts a new node in the place of each coordinator and notary for which `successor`, given its role, returns one.
    ///
    /// A new coordinator is a new member in Raft. Under the old one's id, both could vote wherever settings differ, and
    /// two majorities need not overlap. A lone coordinator has nobody to differ with, and keeps its id.
    pub fn replace(&mut self, successor: impl Fn(&str, &Node) -> Option<Node>) -> Result<()> {
        let old_keys = self.coordinator_keys();
        for (role, nodes) in [("coordinator", &mut self.coordinators), ("notary", &mut self.notaries)] {
            for place in nodes {
                let Some(new) = successor(role, place) else { continue };
                let old = std::mem::replace(place, Node { member_id: place.member_id, ..new }).key.id();
                self.changes.draining.iter_mut().filter(|id| **id == old).for_each(|id| *id = place.key.id());
            }
        }
        for (place, old_key) in old_keys.iter().enumerate() {
            if old_keys.len() > 1 && self.coordinators[place].key.id() != old_key.id() {
                self.coordinators[place].member_id = Some(self.new_member_id()?);
            }
        }
        self.revoke_those_gone(&old_keys);
        self.revise();
        Ok(())
    }

    fn coordinator_keys(&self) -> Vec<SecretKey> {
        self.coordinators.iter().map(|node| node.key.clone()).collect()
    }

    /// The last use of a coordinator's key. Without it, workers with old invitations would go on trusting that key.
    fn revoke_those_gone(&mut self, old_keys: &[SecretKey]) {
        let remaining: Vec<_> = self.coordinators.iter().map(|node| node.key.id()).collect();
        let gone = old_keys.iter().filter(|key| !remaining.contains(&key.id()));
        self.changes
            .revocations
            .extend(gone.map(|key| key.sign(Revocation { remaining: remaining.clone() })));
    }

    /// Has these coordinators give up their votes, and these notaries their shares of the store.
    pub fn drain(&mut self, nodes: &[NodeId]) -> Result<()> {
        let stays = |node: &&Node| !nodes.contains(&node.key.id()) && !self.is_draining(node);
        for (role, all) in [("coordinators", &self.coordinators), ("notaries", &self.notaries)] {
            let staying = all.iter().filter(stays).count();
            ensure!(
                staying >= STAYING_MIN || staying == all.len(),
                "that would leave {staying} {role}, and at least {STAYING_MIN} must stay: add hosts first"
            );
        }
        self.fix_member_ids();
        self.changes.draining.retain(|node| !nodes.contains(node));
        self.changes.draining.extend(nodes);
        self.revise();
        Ok(())
    }

    /// Drops the nodes that were draining, and returns them, if `status` shows that nothing depends on them any more.
    pub fn remove_drained(&mut self, status: &GridStatus) -> Result<Vec<Node>> {
        ensure!(!self.changes.draining.is_empty(), "no host is draining: begin with `assay drain-host`");
        for answer in &status.0 {
            self.check_drained(answer).map_err(|why| anyhow!("the drain has not ended: {why}"))?;
        }
        let draining = std::mem::take(&mut self.changes.draining);
        let is_drained = |node: &mut Node| draining.contains(&node.key.id());
        let mut removed: Vec<_> = self.notaries.extract_if(.., is_drained).collect();
        let old_keys = self.coordinator_keys();
        removed.extend(self.coordinators.extract_if(.., is_drained));
        self.revoke_those_gone(&old_keys);
        self.revise();
        Ok(removed)
    }

    /// Fails unless the drain has ended. Every node must have the newest settings: a notary with old ones still
    /// stores objects on a draining notary, and reports that all copies exist.
    fn check_drained(&self, cluster: &ClusterStatus) -> Result<()> {
        let staying = cluster.coordinators.iter().filter(|node| !node.draining).chain(&cluster.notaries);
        // Old settings are named first, since waiting does not mend them.
        for node in staying.clone() {
            self.check_runs_these_settings(node)?;
        }
        for node in staying {
            let why = node.detail.as_deref().unwrap_or("it does not say why");
            ensure!(
                matches!(node.state, NodeState::Leader | NodeState::Ready),
                "{} is not ready: {why}",
                node.name
            );
            ensure!(node.revision.is_some(), "{}", has_old_settings(node));
        }
        for node in cluster.coordinators.iter().filter(|node| node.draining) {
            ensure!(node.votes == Some(false), "{} still votes", node.name);
        }
        ensure!(
            cluster.store.is_none_or(|store| store.lost_jobs == 0),
            "DATA IS LOST, and the drained disks may hold what is left of it: `assay job list` and `assay dataset list` \
             show which. Restore or delete them first"
        );
        ensure!(
            cluster.store.is_some_and(|store| store.all_copies),
            "not every object has all its copies yet"
        );
        Ok(())
    }

    /// Draws a new secret, which the hosts are to learn but not yet use. Only a root token is used at once.
    pub fn begin_rotation(&mut self, secret: Secret) -> Result<()> {
        match secret {
            Secret::SigningKey => {
                self.drop_stale_next_key();
                ensure!(self.next_grid_key.is_none(), "{UNFINISHED}");
                // The hosts may know of a next key whose secret was lost with the operator's folder.
                self.changes.key_changes.0.pop_if(|change| change.signer == self.grid_key.id());
                let next = self.next_grid_key.insert(SecretKey::from_bytes(rand::random()));
                self.changes.key_changes.0.push(self.grid_key.sign(KeyChange { successor: next.id() }));
            }
            Secret::TallySecret => {
                ensure!(!self.has_unused_tally_secret(), "{UNFINISHED}");
                ensure!(
                    self.changes.tally_generation < u8::MAX,
                    "this grid has used all its 256 tally secrets"
                );
                self.new_tally_secrets.push(Hash(rand::random()));
            }
            Secret::RootToken => {
                let old = std::mem::replace(&mut self.root_token, Hash(rand::random()).to_string());
                self.retired_root_tokens.push(assay_coordinator::root_token_hash(&old));
            }
        }
        self.revise();
        Ok(())
    }

    /// Puts the new secrets to use, unless `status` shows a node that is up and has not learned them.
    ///
    /// A node that is down reports no revision, and does not hold this up. If it comes back with old settings, it
    /// refuses the work that it cannot do.
    pub fn finish_rotation(&mut self, status: &GridStatus) -> Result<()> {
        self.drop_stale_next_key();
        ensure!(
            self.next_grid_key.is_some() || self.has_unused_tally_secret(),
            "no rotation is under way: begin with `assay rotate`"
        );
        for node in status.0.iter().flat_map(|answer| answer.coordinators.iter().chain(&answer.notaries)) {
            self.check_runs_these_settings(node)?;
        }
        if let Some(next) = self.next_grid_key.take() {
            let key = std::mem::replace(&mut self.grid_key, next).id();
            let until = (SystemTime::now() + OLD_KEY_GRACE).duration_since(UNIX_EPOCH)?.as_secs();
            self.changes.retired_keys.push(RetiredKey { key, until });
        }
        self.changes.tally_generation = self.new_tally_secrets.len().try_into()?;
        self.revise();
        Ok(())
    }

    /// A file that was mended from an old copy may have a next key that is in use by now, or even retired.
    fn drop_stale_next_key(&mut self) {
        let announced = self.changes.key_changes.0.last().map(|change| change.body.successor);
        let awaited = announced.filter(|&key| key != self.grid_key.id());
        self.next_grid_key.take_if(|next| Some(next.id()) != awaited);
    }

    /// Generation 0 is the grid's first tally secret, and generation `n` is the `n`th of `new_tally_secrets`.
    fn has_unused_tally_secret(&self) -> bool {
        self.new_tally_secrets.len() > self.changes.tally_generation.into()
    }

    pub(crate) fn is_draining(&self, node: &Node) -> bool {
        self.changes.draining.contains(&node.key.id())
    }
}

/// Whether the settings with this revision and these [ids](Grid::revision_ids) are the `earlier` ones, or were made from them.
pub(crate) fn has_come_through((revision, ids): (u64, &[u32]), earlier: (u64, Option<u32>)) -> bool {
    let steps_back = revision.checked_sub(earlier.0);
    steps_back.is_some_and(|steps| ids.iter().rev().nth(steps as usize).copied() == earlier.1)
}

const UNFINISHED: &str = "its last rotation is not finished: run `assay finish-rotation` first";

fn has_old_settings(node: &NodeHealth) -> String {
    format!("{} does not run the newest settings: install its folder", node.name)
}
