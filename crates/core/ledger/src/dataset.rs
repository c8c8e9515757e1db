//! Every byte in the store belongs to a *dataset*, which has an owner, a size, an age and a grant of room.
//!
//! A job has two: its input, which an upload appends to until it is closed, and its result. Quotas, room, expiry, and what the
//! notaries keep or delete all follow from this one table.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use assay_commitment::PieceRef;
use assay_dataflow::{DatasetName, JobId};
use assay_protocol::{Needed, StorageState};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Deserializer, Serialize};

use crate::{
    ClosedInput, Ledger,
    load::Load,
    open_upload::OpenUpload,
    room::{Footprint, unevenness},
};

/// Identifies a dataset by the job under whose id the store keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum DatasetId {
    Input(JobId),
    Result(JobId),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Dataset {
    pub owner: String,
    /// The size of one copy, which counts against the owner's quota.
    pub bytes: u64,
    /// The room that it has, written or not.
    pub grant: Footprint,
    /// What it, and the job that writes it, cost the servers' memory.
    pub load: Load,
    /// The [clock](Ledger::clock) at the first tick after it was last used, once that tick has come.
    pub since: Option<Duration>,
    pub contents: Contents,
    /// The [`unevenness`] of its parts, which [`Datasets::insert`] puts in its grant. No snapshot has it.
    #[serde(skip)]
    pub unevenness: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Contents {
    Uploading(Arc<OpenUpload>),
    Input(Arc<ClosedInput>),
    /// What a running job has stored besides its input.
    Outputs,
    Result {
        listing: PieceRef,
    },
}

/// The datasets, and the sums over them. The sums change only in [`insert`](Self::insert) and [`remove`](Self::remove).
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Datasets {
    all: OrdMap<DatasetId, Dataset>,
    uploads: OrdSet<JobId>,
    /// Those whose age begins at the next tick.
    fresh: OrdSet<DatasetId>,
    by_owner: OrdMap<String, Sums>,
    total: Sums,
    /// The grants that stay when every job has ended.
    lasting: Footprint,
    /// The kept inputs by name. No snapshot has this, so [`read`](Self::read) works it out.
    #[serde(skip)]
    names: OrdSet<(DatasetName, DatasetId)>,
}

/// What some datasets add up to.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sums {
    /// In two halves, since sizes are their senders' claims, and must not overflow.
    bytes: [u64; 2],
    /// Open uploads and running jobs.
    pub jobs: u32,
    pub grant: Footprint,
    pub load: Load,
}

impl Sums {
    pub fn bytes(self) -> u64 {
        let [high, low] = self.bytes;
        high.saturating_mul(1 << 32).saturating_add(low)
    }

    fn count(&mut self, dataset: &Dataset, combine: fn(u64, u64) -> u64) {
        let is_job = matches!(dataset.contents, Contents::Uploading(_) | Contents::Outputs);
        self.bytes[0] = combine(self.bytes[0], dataset.bytes >> 32);
        self.bytes[1] = combine(self.bytes[1], dataset.bytes % (1 << 32));
        self.jobs = combine(self.jobs.into(), is_job.into()) as u32;
        self.grant = self.grant.with(dataset.grant, combine);
        self.load = self.load.with(dataset.load, combine);
    }
}

impl Contents {
    /// The other inputs that are part of it.
    pub fn includes(&self) -> &[JobId] {
        match self {
            Self::Uploading(upload) => &upload.includes,
            Self::Input(input) => &input.includes,
            Self::Outputs | Self::Result { .. } => &[],
        }
    }

    fn unevenness(&self) -> u64 {
        match self {
            Self::Uploading(upload) => unevenness(upload.pieces.iter().map(|it| it.bytes), 0),
            Self::Input(input) => {
                unevenness(BTreeSet::from_iter(input.parts.iter()).iter().map(|it| it.bytes), 0)
            }
            Self::Outputs | Self::Result { .. } => 0,
        }
    }
}

impl Dataset {
    /// One that is empty, and has no room yet.
    pub fn new(owner: &str, contents: Contents) -> Self {
        Self {
            owner: owner.into(),
            bytes: 0,
            grant: Footprint::default(),
            load: Load::default(),
            since: None,
            unevenness: contents.unevenness(),
            contents,
        }
    }

    /// For a running job's datasets. Their age begins when it ends, so no tick is due for them.
    pub fn without_age(self) -> Self {
        Self { since: Some(Duration::MAX), ..self }
    }

    pub fn has_age(&self) -> bool {
        self.since != Some(Duration::MAX)
    }

    /// Whether its room stays taken however many jobs end.
    pub fn is_lasting(&self) -> bool {
        match &self.contents {
            Contents::Uploading(upload) => !upload.has_claim,
            Contents::Input(input) => input.is_kept,
            Contents::Outputs => false,
            Contents::Result { .. } => true,
        }
    }

    fn kept_name(&self) -> Option<DatasetName> {
        match &self.contents {
            Contents::Input(input) if input.is_kept => Some(input.name),
            _ => None,
        }
    }

    pub fn upload_mut(&mut self) -> &mut OpenUpload {
        let Contents::Uploading(upload) = &mut self.contents else { panic!("the dataset is closed") };
        Arc::make_mut(upload)
    }
}

impl Datasets {
    pub fn read<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let mut datasets = Self::deserialize(from)?;
        for job in Vec::from_iter(datasets.inputs().map(|(job, _)| job)) {
            datasets.update(DatasetId::Input(job), |it| it.unevenness = it.contents.unevenness());
        }
        Ok(datasets)
    }

    /// The kept input of this name.
    pub fn named(&self, name: DatasetName) -> Option<(JobId, &Dataset)> {
        match *self.names.get_next(&(name, DatasetId::Input(JobId(0))))? {
            (found, id @ DatasetId::Input(job)) if found == name => Some((job, &self.all[&id])),
            _ => None,
        }
    }

    pub fn get(&self, id: DatasetId) -> Option<&Dataset> {
        self.all.get(&id)
    }

    /// Every dataset, the inputs first.
    pub fn iter(&self) -> impl Iterator<Item = (DatasetId, &Dataset)> {
        self.all.iter().map(|(&id, dataset)| (id, dataset))
    }

    pub fn inputs(&self) -> impl Iterator<Item = (JobId, &Dataset)> {
        self.iter().map_while(|(id, dataset)| match id {
            DatasetId::Input(job) => Some((job, dataset)),
            DatasetId::Result(_) => None,
        })
    }

    /// The inputs that are open.
    pub fn uploads(&self) -> &OrdSet<JobId> {
        &self.uploads
    }

    pub fn fresh(&self) -> &OrdSet<DatasetId> {
        &self.fresh
    }

    pub fn total(&self) -> Sums {
        self.total
    }

    pub fn of_owner(&self, owner: &str) -> Sums {
        self.by_owner.get(owner).copied().unwrap_or_default()
    }

    pub fn lasting(&self) -> Footprint {
        self.lasting
    }

    pub fn insert(&mut self, id: DatasetId, mut dataset: Dataset) {
        self.remove(id);
        dataset.grant.unevenness = dataset.unevenness;
        self.count(&dataset, u64::wrapping_add);
        if let (DatasetId::Input(job), Contents::Uploading(_)) = (id, &dataset.contents) {
            self.uploads.insert(job);
        }
        if dataset.since.is_none() {
            self.fresh.insert(id);
        }
        self.names.extend(dataset.kept_name().map(|name| (name, id)));
        self.all.insert(id, dataset);
    }

    pub fn remove(&mut self, id: DatasetId) -> Option<Dataset> {
        let dataset = self.all.remove(&id)?;
        self.count(&dataset, u64::wrapping_sub);
        if let DatasetId::Input(job) = id {
            self.uploads.remove(&job);
        }
        self.fresh.remove(&id);
        if let Some(name) = dataset.kept_name() {
            self.names.remove(&(name, id));
        }
        Some(dataset)
    }

    pub fn update(&mut self, id: DatasetId, change: impl FnOnce(&mut Dataset)) {
        let mut dataset = self.remove(id).expect("only a dataset that exists is changed");
        change(&mut dataset);
        self.insert(id, dataset);
    }

    /// Begins a dataset's age afresh.
    pub fn touch(&mut self, id: DatasetId) {
        self.update(id, |dataset| dataset.since = None);
    }

    /// Panics unless all else follows from the datasets themselves.
    pub fn assert_sums_and_indexes(&self) {
        assert!(self.all.values().all(|it| it.unevenness == it.contents.unevenness()));
        let mut afresh = Self::default();
        self.iter().for_each(|(id, dataset)| afresh.insert(id, dataset.clone()));
        assert!((&afresh.uploads, &afresh.fresh, &afresh.names) == (&self.uploads, &self.fresh, &self.names));
        assert!((afresh.total, afresh.lasting) == (self.total, self.lasting));
        assert!(self.by_owner.iter().all(|(owner, &sums)| afresh.of_owner(owner) == sums));
    }

    fn count(&mut self, dataset: &Dataset, combine: fn(u64, u64) -> u64) {
        self.total.count(dataset, combine);
        self.by_owner.entry(dataset.owner.clone()).or_default().count(dataset, combine);
        if dataset.is_lasting() {
            self.lasting = self.lasting.with(dataset.grant, combine);
        }
    }
}

impl Ledger {
    pub(crate) fn contents(&self, id: DatasetId) -> Option<&Contents> {
        self.datasets.get(id).map(|dataset| &dataset.contents)
    }

    /// What the store must hold under this id.
    fn needed(&self, id: JobId) -> Needed {
        let listing = match self.contents(DatasetId::Result(id)) {
            Some(&Contents::Result { listing }) => Some(listing),
            Some(_) => return Needed::Everything,
            None => None,
        };
        match (self.contents(DatasetId::Input(id)), listing) {
            (Some(Contents::Input(_)), _) => Needed::Input { listing },
            (Some(_), _) => Needed::Everything,
            (None, Some(listing)) => Needed::Result { listing },
            (None, None) => Needed::Nothing,
        }
    }

    /// Every id under which the store must hold something.
    pub fn stored_jobs(&self) -> impl Iterator<Item = (JobId, Needed)> {
        let once = |(id, _)| match id {
            DatasetId::Result(job) if self.datasets.get(DatasetId::Input(job)).is_some() => None,
            DatasetId::Input(job) | DatasetId::Result(job) => Some((job, self.needed(job))),
        };
        self.datasets.iter().filter_map(once)
    }

    /// What the store should hold for `id`, with all that a notary needs to know of it.
    pub fn storage_state(&self, id: JobId) -> StorageState {
        if let Some(upload) = self.upload(id) {
            return StorageState::Uploading { draft: upload.draft.clone() };
        }
        let input = |id| self.closed_input(id).expect("a job pins what it reads");
        match self.needed(id) {
            Needed::Everything => {
                let job = &self.jobs[&id];
                StorageState::Running {
                    pipeline: job.pipeline.clone(),
                    draft: job.draft.clone(),
                    splits: job.splits.clone(),
                    included: input(id).includes.iter().map(|&it| (it, input(it).parts.clone())).collect(),
                }
            }
            Needed::Input { listing } => StorageState::Kept { parts: input(id).parts.clone(), listing },
            Needed::Result { listing } => StorageState::Finalized { listing },
            Needed::Nothing if self.is_unknown(id) => StorageState::Unknown,
            Needed::Nothing => StorageState::Discarded,
        }
    }
}
