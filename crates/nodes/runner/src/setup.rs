//! What a runner is made from.

use std::{path::PathBuf, sync::Arc, time::Duration};

use assay_commitment::{Hash, SecretKey};
use assay_dataflow::{Budget, Capacity};
use assay_https::{Client, ClientOptions};
use assay_limits::{DiskReserve, RateLimiter};
use assay_program::Catalog;
use assay_protocol::{Invitation, KEPT_CONNECTIONS, Member, Peer, Roster};

use crate::Role;

/// QUIC's own state and first windows, and the connection's [`Quota`](crate::transfer::Quota).
pub(crate) const CONNECTION_BYTES_MAX: u64 = 200_000;

/// All that [`Runner::start`](crate::Runner::start) needs.
pub struct RunnerSetup {
    /// The runner's own key.
    pub key: SecretKey,
    /// Whether its owner has chosen that key, so that it cannot take a new one for another account.
    pub is_key_chosen: bool,
    /// Calls the operator's servers, under the same key.
    pub https: Client,
    /// The runner owns two folders in here: `shelf`, which is its output store, and `scratch`, which it empties when it
    /// starts.
    pub dir: PathBuf,
    /// The programs that it can run.
    pub catalog: Arc<dyn Catalog>,
    /// What admits it to the grid.
    pub membership: Membership,
    /// How it is reached, and what else it can do.
    pub role: Arc<dyn Role>,
    /// How much of the machine it may use.
    pub limits: Limits,
    /// What it must leave free of its disk, whatever its limits allow.
    pub disk_reserve: DiskReserve,
    /// Limits what is sent to peers. Traffic between two notaries is exempt.
    pub up: RateLimiter,
    /// Limits what is read from peers, likewise.
    pub down: RateLimiter,
    /// Makes it misbehave, for tests.
    #[cfg(feature = "lab")]
    pub fault_hooks: Option<Arc<dyn crate::FaultHooks>>,
}

impl RunnerSetup {
    /// With a worker's default limits, and no cap on the link.
    pub fn new(
        key: SecretKey,
        dir: PathBuf,
        catalog: Arc<dyn Catalog>,
        membership: Membership,
        role: Arc<dyn Role>,
    ) -> Self {
        Self {
            https: Client::new(&key, ClientOptions::default()),
            key,
            is_key_chosen: false,
            dir,
            catalog,
            membership,
            role,
            limits: Limits::worker(),
            disk_reserve: DiskReserve::default(),
            up: RateLimiter::default(),
            down: RateLimiter::default(),
            #[cfg(feature = "lab")]
            fault_hooks: None,
        }
    }
}

/// Why the grid admits a runner.
pub enum Membership {
    /// It has a volunteer's invitation.
    Invited(Invitation),
    /// This roster, from its own configuration, lists it.
    Listed(Roster),
}

impl Membership {
    /// As much of the roster as is known before the first welcome.
    pub(crate) fn first_roster(&self) -> Roster {
        match self {
            Self::Listed(roster) => roster.clone(),
            Self::Invited(invitation) => {
                let member = |peer: &Peer| Member {
                    name: format!("{:.10}", peer.id),
                    peer: peer.clone(),
                    url: String::new(),
                };
                Roster {
                    grid_key: invitation.grid_key,
                    permanent_address: invitation.permanent_address.clone(),
                    coordinators: invitation.coordinators.iter().map(member).collect(),
                    notaries: Vec::new(),
                    changes: Default::default(),
                }
            }
        }
    }

    pub(crate) fn invitation(&self) -> Option<Hash> {
        match self {
            Self::Invited(invitation) => Some(invitation.secret),
            Self::Listed(_) => None,
        }
    }
}

/// How much of its machine a runner may use.
#[derive(Clone, Debug)]
pub struct Limits {
    /// How many kernels run at once.
    pub cores: u32,
    /// Memory for each core. Half is the kernel's. The rest holds pieces, and what does not fit goes to disk.
    pub memory_bytes: u64,
    /// Users' kernels may have this much together, even if half of the cores' memory is less.
    pub kernels_bytes_min: u64,
    /// A user's kernel is given up once it has had a core for this long. A notary has no limit, since it has the last word.
    pub task_time: Option<Duration>,
    /// For outputs, fetched pieces and kernels' scratch files. An attempt that would need more is given up.
    pub disk_bytes: u64,
    /// How many workers may be connected to fetch from us.
    pub connections: usize,
    /// How many idle connections with other workers are kept until their job ends.
    pub kept_connections: usize,
    /// What all readers together can make us buffer, beyond a little for each connection.
    pub buffer_bytes: u64,
}

impl Limits {
    /// A worker's limits, before its owner's settings.
    pub fn worker() -> Self {
        Self {
            cores: 1,
            memory_bytes: 1_000_000_000,
            kernels_bytes_min: 0,
            task_time: Self::task_time(false),
            disk_bytes: 20_000_000_000,
            // All 2,000 reducers may come for a new mapper's pieces together. That is 320 MB for a while.
            connections: 2048,
            kept_connections: KEPT_CONNECTIONS,
            buffer_bytes: 32 << 20,
        }
    }

    /// The most memory that other workers can take up, beyond the pieces that we ask them for.
    pub fn peers_bytes_max(&self) -> u64 {
        self.buffer_bytes + self.connections as u64 * CONNECTION_BYTES_MAX
    }

    /// The limit on a task's time, for a worker that does or does not take long tasks.
    pub fn task_time(long_tasks: bool) -> Option<Duration> {
        Some(if long_tasks { Budget::MAX } else { Budget::ORDINARY }.kernel_time_max())
    }

    /// The heaviest tasks that fit within these limits.
    pub(crate) fn offer(&self) -> Capacity {
        Capacity {
            long_tasks: self.task_time.is_none_or(|time| time >= Budget::MAX.kernel_time_max()),
            memory_gib: (self.kernels_bytes().min(Budget::MAX.memory_bytes) >> 30) as u8,
        }
    }

    /// The memory that one submitter's kernels may hold together, running or paused. One kernel may take all of it.
    pub(crate) fn kernels_bytes(&self) -> u64 {
        (self.memory_bytes / 2).saturating_mul(self.cores.into()).max(self.kernels_bytes_min)
    }

    /// The memory for a built-in kernel, while users' kernels hold `held_bytes` and its own writer takes `writer_bytes`. It spills
    /// what does not fit, so it makes do with less and need not wait for them.
    pub(crate) fn built_in_bytes(&self, held_bytes: u64, writer_bytes: u64) -> u64 {
        let share = self.kernels_bytes().saturating_sub(held_bytes) / u64::from(self.cores.max(1));
        share.min(self.memory_bytes / 2).saturating_sub(writer_bytes).max(self.memory_bytes / 8)
    }

    /// The most that a built-in kernel can leave to its writer, of one core's memory.
    pub(crate) fn writer_bytes_max(&self) -> u64 {
        self.built_in_bytes(0, 0) - self.built_in_bytes(0, u64::MAX)
    }

    /// What a kernel may write before it spills. Growing buffers take up to twice this.
    pub(crate) fn sink_bytes(&self) -> u64 {
        self.memory_bytes / 8
    }

    /// What is kept in memory of fetched pieces, and as much again of outputs. It stops growing at four cores,
    /// since the page cache serves a large machine nearly as well.
    pub(crate) fn cache_bytes(&self) -> u64 {
        self.memory_bytes / 8 * u64::from(self.cores.clamp(1, 4))
    }
}
