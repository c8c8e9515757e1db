//! One measurement of a job: what it needs of each resource, and how much of that it has had.

/// Something that a job may have to wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    /// In bytes: every output that is read by a later stage or by a notary.
    WorkerUplinks,
    /// In bytes: the input, on its way to workers.
    NotariesOutbound,
    /// In bytes: the outputs that are sealed or stored. This is what a large job waits for.
    NotariesInbound,
    /// In seconds of one core.
    WorkerCores,
    /// Likewise. What a job has yet to need of them is not estimated.
    NotaryCores,
}

impl Resource {
    /// Every resource.
    pub const ALL: [Self; 5] = [
        Self::WorkerUplinks,
        Self::NotariesOutbound,
        Self::NotariesInbound,
        Self::WorkerCores,
        Self::NotaryCores,
    ];
}

/// One stage's need of one resource for one purpose, such as fetching its inputs.
#[derive(Clone)]
pub(crate) struct ResourceItem {
    /// In the resource's unit.
    pub size: f64,
    /// From 0 to 1.
    pub share_done: f64,
    /// The share that cannot begin until the slowest line is done.
    pub share_held_up: f64,
}

/// What a job behind a scarce link waits for, and how it will end.
#[derive(Clone, Copy)]
pub(crate) struct LastReads {
    /// Whether reads are waiting for the notaries, so that their pace is all that those can do.
    pub are_queued: bool,
    /// The time that all reads are guessed to need of the link, until a reducer has shown their size.
    pub guessed_s: f64,
    /// How long the last read will take on its holder's line.
    pub last_s: f64,
    /// How long it takes to give up a worker that has fallen silent.
    pub notice_s: f64,
    /// How often in a second one of the workers falls silent for good that the job is waiting for.
    pub losses_per_s: f64,
}

/// One measurement of a job. Every measurement of the same job has the same items, in the same order.
#[derive(Clone, Default)]
pub(crate) struct ResourceNeeds {
    items: [Vec<ResourceItem>; Resource::ALL.len()],
    /// What the scheduler believes that each resource can do in a second, or 0 if it has no idea.
    capacities: [f64; Resource::ALL.len()],
    /// How long the worker that is furthest behind needs to send what it holds.
    pub slowest_line_s: f64,
    /// How long the last output of each unproven stage takes to leave a typical line, one after another.
    pub tail_s: f64,
    /// How long it would take to do one of the last tasks again, and all that follows from it.
    pub repair_s: f64,
    /// How many workers have left the fleet so far.
    pub departures: u64,
    /// How it will end, if the notaries' links are scarce.
    pub last_reads: Option<LastReads>,
    /// If it runs in passes: about how many have begun, and how many have not.
    pub passes: Option<[f64; 2]>,
    pub bytes_moved: f64,
    pub notary_cpu_s: f64,
}

impl ResourceNeeds {
    pub fn with_capacities(capacities: [f64; Resource::ALL.len()]) -> Self {
        Self { capacities, ..Self::default() }
    }

    pub fn items(&self, resource: Resource) -> &[ResourceItem] {
        &self.items[resource as usize]
    }

    pub fn capacity(&self, resource: Resource) -> f64 {
        self.capacities[resource as usize]
    }

    /// The same, but a notary's link is taken to be as wide outwards as inwards.
    pub fn likely_capacity(&self, resource: Resource) -> f64 {
        self.capacity(if resource == Resource::NotariesOutbound {
            Resource::NotariesInbound
        } else {
            resource
        })
    }

    pub fn add(&mut self, resource: Resource, size: f64, share_done: f64, share_held_up: f64) {
        self.items[resource as usize].push(ResourceItem { size, share_done, share_held_up });
    }
}
