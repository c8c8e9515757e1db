# shellcheck shell=bash
# What the pretend next release changes: one thing of each kind in contributing/compatibility.md. `build` runs this in a copy of crates/.
#
# New code goes at the end of a file, and each edit looks for a few words only, so that work on the lines around them breaks none.

# Protocol 9 changes one message in each direction.
edit core/protocol/src/version.rs '/^pub const PROTOCOLS/ s/newest: 8/newest: 9/'
add_variant core/protocol/src/session.rs ToCoordinator 'InventoryWithMemory { inventory: Inventory, memory_bytes: u64 }'
add_variant core/protocol/src/session.rs ToRunner 'HeartbeatWithTime { heartbeat: Duration, time: u64 }'
edit nodes/coordinator/src/gateway/session.rs \
    's/ToCoordinator::Inventory\(mut inventory\)/& | ToCoordinator::InventoryWithMemory { mut inventory, .. }/' \
    's/ToRunner::Heartbeat\(heartbeat\)/heartbeat_as_agreed(self.terms.protocol, heartbeat)/'
append nodes/coordinator/src/gateway/session.rs <<'RUST'
fn heartbeat_as_agreed(protocol: u32, heartbeat: std::time::Duration) -> ToRunner {
    match protocol {
        ..9 => ToRunner::Heartbeat(heartbeat),
        9.. => ToRunner::HeartbeatWithTime { heartbeat, time: unix_time() },
    }
}
RUST
edit nodes/runner/src/session.rs \
    's/ToRunner::Heartbeat\(heartbeat\)/& | ToRunner::HeartbeatWithTime { heartbeat, .. }/' \
    '/^async fn send_reports/,/^}/ s/encode_frame\(&/encode_as_agreed(node, /'
append nodes/runner/src/session.rs <<'RUST'
fn encode_as_agreed(node: &RunnerNode, message: ToCoordinator) -> Vec<u8> {
    let state = node.session_state.borrow();
    let speaks_9 = state.coordinator.as_ref().is_some_and(|build| build.protocols.contains(9));
    Vec::from(encode_frame(&match message {
        ToCoordinator::Inventory(inventory) if speaks_9 => {
            ToCoordinator::InventoryWithMemory { inventory, memory_bytes: 1 << 30 }
        }
        message => message,
    }))
}
RUST

# In format 8, the ledger keeps only the hash of each idempotency key.
edit core/protocol/src/version.rs '/^pub const FORMATS/ s/newest: 7/newest: 8/'
edit core/ledger/src/lib.rs 's/^    keys: .*/    keys: format::Keys,/'
add_variant core/ledger/src/format.rs Format V8
edit core/ledger/src/format.rs \
    's/7 => Some\(Self::V7\),/& 8 => Some(Self::V8),/' \
    's/Self::V7 => 7,/& Self::V8 => 8,/' \
    's/5 => self.migrate_to_5/8 => self.keys.migrate(), &/'
add_variant core/ledger/src/format/snapshot.rs Versioned 'V8(Box<(Ledger, AddedIn6, AddedIn7)>)'
edit core/ledger/src/format/snapshot.rs \
    '/7\.\. => to.serialize/,/"V7"/ s/ 5,/ if self.0.format() < 8 { 5 } else { 6 },/' \
    's/Versioned::V4\(ledger\)/Versioned::V8(mut both) => { both.0.keys.is_hashed = true; Ledger { added: both.1, added_in_7: both.2, ..both.0 } } &/' \
    's/keys: self.keys/keys: super::Keys { jobs: self.keys, is_hashed: false }/'
append core/ledger/src/format.rs <<'RUST'
type Key = (String, String);

/// Until it is migrated, its snapshots have the same bytes as those of the previous release.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Keys {
    jobs: imbl::OrdMap<Key, JobId>,
    #[serde(skip)]
    is_hashed: bool,
}

impl Keys {
    fn migrate(&mut self) {
        self.is_hashed = true;
        std::mem::take(&mut self.jobs).into_iter().for_each(|(key, job)| self.insert(key, job));
    }

    fn as_stored(&self, (owner, key): &Key) -> Key {
        let hash = || assay_commitment::Hash::of_value("assay idempotency key", key).to_string();
        (owner.clone(), if self.is_hashed { hash() } else { key.clone() })
    }

    pub fn get(&self, key: &Key) -> Option<&JobId> {
        self.jobs.get(&self.as_stored(key))
    }

    pub fn len(&self) -> usize {
        self.jobs.len()
    }

    pub fn contains_key(&self, key: &Key) -> bool {
        self.get(key).is_some()
    }

    pub fn insert(&mut self, key: Key, job: JobId) {
        self.jobs.insert(self.as_stored(&key), job);
    }

    pub fn remove(&mut self, key: &Key) {
        self.jobs.remove(&self.as_stored(key));
    }
}
RUST

# Format 8 also renames the store's pack files, while they are in use.
edit infra/store/src/volume.rs 's/^    packs: /    pub packs: /'
edit infra/store/src/format.rs \
    '/pub async fn check_format/,/^    }/ s/^        Ok\(\(\)\)/        crate::packs::IS_V8.store(self.format() >= 8, Relaxed);\n&/' \
    '/async fn migrate_one_step/ s/$/ if format == 8 { return self.migrate_to_8().await; }/'
append infra/store/src/format.rs <<'RUST'
impl Store {
    async fn migrate_to_8(&self) -> Result<(), Error> {
        // A bucket has no packs.
        let Some(packs) = &self.volume.packs else { return Ok(()) };
        crate::packs::IS_V8.store(true, Relaxed);
        for job in self.volume.jobs().await? {
            for kind in crate::Kind::ALL {
                packs.names(job, kind).await?;
            }
        }
        Ok(())
    }
}
RUST
edit infra/store/src/packs.rs 's/this.open\(job, kind, pack\)/&.and_then(migrated)/'
append infra/store/src/packs.rs <<'RUST'
/// Set once format 8 is active. From then on, a pack is migrated before each use.
pub(crate) static IS_V8: std::sync::atomic::AtomicBool = std::sync::atomic::AtomicBool::new(false);

fn migrated<T>((mut pack, next_scan): (Pack, T)) -> Result<(Pack, T), Error> {
    if IS_V8.load(std::sync::atomic::Ordering::Relaxed) {
        pack.migrate()?;
    }
    Ok((pack, next_scan))
}
RUST
edit infra/store/src/pack.rs 's/let path = .*join\(FILE_NAME\);/& let path = as_it_is_named(path)?;/'
append infra/store/src/pack.rs <<'RUST'
const FILE_NAME_V8: &str = "small-objects";

fn as_it_is_named(path: std::path::PathBuf) -> io::Result<std::path::PathBuf> {
    let renamed = path.with_file_name(FILE_NAME_V8);
    Ok(if renamed.try_exists()? { renamed } else { path })
}

impl Pack {
    /// Gives the file its name of format 8, if it does not have it already.
    pub fn migrate(&mut self) -> io::Result<()> {
        let renamed = self.path.with_file_name(FILE_NAME_V8);
        if self.path != renamed && self.path.try_exists()? {
            fs::rename(&self.path, &renamed)?;
            self.path.clone_from(&renamed);
            sync_folders(&renamed)?;
        }
        self.path = renamed;
        Ok(())
    }
}
RUST

# A new k-mer kernel has longer frames in the mappers' output, and the old one is kept.
edit programs/tidewater/src/lib.rs \
    's/^pub const VERSION: u32 = /&PREVIOUS_VERSION + 1;\npub const PREVIOUS_VERSION: u32 = /'
edit nodes/assay/src/catalog.rs 's/assay_tidewater::VERSION\]/assay_tidewater::PREVIOUS_VERSION, &/'
edit programs/tidewater/src/packing.rs 's/\(NAME, VERSION\) =>/(NAME, crate::PREVIOUS_VERSION) | &/'
edit programs/tidewater/src/job.rs \
    's/ VERSION\]/ crate::PREVIOUS_VERSION,&/' \
    's/Geometry::new\(params.k\)/Geometry { frame_factor: 1 + usize::from(program.version == VERSION), ..& }/'
edit programs/tidewater/src/kmer/minimizer.rs \
    's/^pub struct Geometry \{/& pub frame_factor: usize,/' \
    's/Self \{ k, /&frame_factor: 1, /'
edit programs/tidewater/src/kmer/scan/runs.rs 's/Geometry \{ k, m, flank/&, ../'
edit programs/tidewater/src/format/super_kmers.rs 's/>= FRAME_SUPER_KMERS\b/& * self.geometry.frame_factor/'

# The sandbox has a new version, and the old one is not kept.
edit programs/sandbox/src/params.rs '/^pub const VERSION: u32/ s/;/ + 1;/'

# A real release would pin the fingerprints of its new versions too.
edit nodes/assay/src/self_test.rs 's/assay_tidewater::VERSION/assay_tidewater::PREVIOUS_VERSION/' 's/, sandbox\(\)\?//'
