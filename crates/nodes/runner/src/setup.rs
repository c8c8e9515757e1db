//! What a runner is made from.

use std::{path::PathBuf, sync::Arc, time::Duration};

use assay_commitment::{Hash, SecretKey};
use assay_dataflow::Budget;
use assay_limits::RateLimiter;
use assay_net::Endpoint;
use assay_program::Catalog;
use assay_protocol::{Invitation, Member, Peer, Roster};

use crate::NotaryService;

/// All that [`Runner::start`](crate::Runner::start) needs.
pub struct RunnerSetup {
    /// The endpoint's own key.
    pub key: SecretKey,
    /// The socket for the session and for peers.
    pub endpoint: Endpoint,
    /// Calls the operator's servers, under the same key.
    pub https: assay_https::Client,
    /// The runner owns two folders in here: `shelf`, which is its output store, and `scratch`, which it empties when it
    /// starts.
    pub dir: PathBuf,
    /// The programs that it can run.
    pub catalog: Arc<dyn Catalog>,
    /// Whether it is a worker or a notary.
    pub role: RunnerRole,
    /// How much of the machine it may use.
    pub limits: Limits,
    /// Limits what is sent to peers. Traffic between two notaries is exempt.
    pub up: RateLimiter,
    /// Limits what is read from peers, likewise.
    pub down: RateLimiter,
    /// Makes it misbehave, for tests.
    #[cfg(feature = "lab")]
    pub fault_hooks: Option<Arc<dyn crate::FaultHooks>>,
}

impl RunnerSetup {
    /// With the role's default limits, and no cap on the link.
    pub fn new(
        key: SecretKey,
        endpoint: Endpoint,
        dir: PathBuf,
        catalog: Arc<dyn Catalog>,
        role: RunnerRole,
    ) -> Self {
        let limits = match role {
            RunnerRole::Worker(_) => Limits::worker(),
            RunnerRole::Notary { .. } => {
                Limits::notary(std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32))
            }
        };
        Self {
            https: assay_https::Client::new(&key, Default::default()),
            key,
            endpoint,
            dir,
            catalog,
            role,
            limits,
            up: RateLimiter::default(),
            down: RateLimiter::default(),
            #[cfg(feature = "lab")]
            fault_hooks: None,
        }
    }
}

/// Which kind of runner it is, with what that kind needs to join the grid.
pub enum RunnerRole {
    /// A volunteer's machine, which joins by an invitation.
    Worker(Invitation),
    /// One of the operator's trusted servers.
    Notary {
        /// The grid's members, from the notary's configuration.
        roster: Roster,
        /// Does what only a notary can.
        notary_service: Arc<dyn NotaryService>,
    },
}

impl RunnerRole {
    /// As much of the roster as is known before the first welcome.
    pub(crate) fn first_roster(&self) -> Roster {
        match self {
            Self::Notary { roster, .. } => roster.clone(),
            Self::Worker(invitation) => {
                let member = |peer: &Peer| Member {
                    name: format!("{:.10}", peer.id),
                    peer: peer.clone(),
                    url: String::new(),
                };
                Roster {
                    grid_key: invitation.grid_key,
                    relay: invitation.relay.clone(),
                    coordinators: invitation.coordinators.iter().map(member).collect(),
                    notaries: Vec::new(),
                    changes: Default::default(),
                }
            }
        }
    }

    pub(crate) fn invitation(&self) -> Option<Hash> {
        match self {
            Self::Worker(invitation) => Some(invitation.secret),
            Self::Notary { .. } => None,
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
    /// How many peers may be connected to fetch from us.
    pub connections: usize,
    /// What all peers together can make us buffer, beyond a little for each connection.
    pub buffer_bytes: u64,
    /// How long an unused connection is kept, in case another task wants the same holder.
    pub linger: Duration,
}

impl Limits {
    /// A worker's limits, before its owner's settings.
    pub fn worker() -> Self {
        Self {
            cores: 1,
            memory_bytes: 1_000_000_000,
            kernels_bytes_min: 0,
            task_time: Some(Budget::ORDINARY.kernel_time_max()),
            disk_bytes: 20_000_000_000,
            // All 2,000 reducers may come for a new mapper's pieces together. That is 320 MB for a while.
            connections: 2048,
            buffer_bytes: 64 << 20,
            // Keeping a connection for this long costs a fifth as much as making it again.
            linger: Duration::from_secs(25),
        }
    }

    /// The limits of a notary that uses this many cores.
    pub fn notary(cores: u32) -> Self {
        Self {
            cores,
            kernels_bytes_min: Budget::MAX.memory_bytes,
            task_time: None,
            disk_bytes: u64::MAX,
            connections: 32_768,
            // Half of this bounds the bytes in flight, at what one core can send in a third of a second. With much
            // more, a notary that is short of CPU falls seconds behind with its readers' acknowledgements. Its
            // heartbeats wait in the same queue, and it is taken for dead (journal/terabytes.md).
            buffer_bytes: u64::from(cores) * (64 << 20),
            ..Self::worker()
        }
    }

    /// The memory that one submitter's kernels may hold together, running or paused. One kernel may take all of it.
    pub(crate) fn kernels_bytes(&self) -> u64 {
        (self.memory_bytes / 2).saturating_mul(self.cores.into()).max(self.kernels_bytes_min)
    }

    /// The memory for a built-in kernel, while users' kernels hold `held_bytes`. It spills what does not fit, so it makes
    /// do with less and need not wait for them.
    pub(crate) fn built_in_bytes(&self, held_bytes: u64) -> u64 {
        let share = self.kernels_bytes().saturating_sub(held_bytes) / u64::from(self.cores.max(1));
        share.clamp(self.memory_bytes / 8, self.memory_bytes / 2)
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
