//! What connections cost: a dial to open one, and pings while it is open.
//!
//! Two workers keep their connection until its job ends, and use it both ways, if both have room for it. Any other
//! connection serves one reader, and closes after that reader's last request.

use std::{collections::BTreeMap, time::Duration};

use assay_dataflow::JobId;

use crate::{NodeIndex, Sim};

/// How long a connection with a notary stays open after its last request.
const NOTARY_LINGER: Duration = Duration::from_secs(1);

/// A runner's connections, by their other ends.
#[derive(Default)]
pub(crate) struct SimConnections {
    /// Both ends list each of these.
    kept: BTreeMap<u32, Kept>,
    /// Only the reader lists these.
    brief: BTreeMap<u32, Brief>,
}

#[derive(Clone, Copy)]
struct Kept {
    /// The job of its latest request.
    job: JobId,
    pings_paid_until: Duration,
}

#[derive(Clone, Copy)]
struct Brief {
    requests: u32,
    /// When its requests last began from none, or ended.
    since: Duration,
}

impl Sim {
    /// Puts a request on the pair's connection, which is opened if need be. Returns how many round trips that takes.
    pub(crate) fn use_connection(&mut self, reader: NodeIndex, holder: NodeIndex, job: JobId) -> u32 {
        let (Some(wire), now) = (self.timing.wire, self.now) else { return 0 };
        let connections = &mut self.nodes[reader].connections;
        if let Some(kept) = connections.kept.get(&(holder as u32)).copied() {
            self.charge_pings(reader, holder, kept.pings_paid_until);
            self.keep_connection(reader, holder, job);
            return 0;
        }
        if let Some(brief) = connections.brief.get_mut(&(holder as u32))
            && (brief.requests > 0 || now <= brief.since + NOTARY_LINGER)
        {
            if brief.requests == 0 {
                brief.since = now;
            }
            brief.requests += 1;
            return 0;
        }
        let has_room = |end: NodeIndex| {
            let node = &self.nodes[end];
            !node.is_notary && node.is_awake(now) && node.connections.kept.len() < wire.kept_connections
        };
        if has_room(reader) && has_room(holder) && self.can_connect(reader, holder) {
            self.keep_connection(reader, holder, job);
        } else {
            self.nodes[reader].connections.brief.insert(holder as u32, Brief { requests: 1, since: now });
        }
        self.totals.dials += 1;
        for end in [reader, holder] {
            self.charge_uplink(end, wire.dial_bytes as f64);
        }
        wire.dial_round_trips
    }

    /// Takes a request off the pair's connection.
    pub(crate) fn release_connection(&mut self, reader: NodeIndex, holder: NodeIndex) {
        let is_with_notary = self.nodes[reader].is_notary || self.nodes[holder].is_notary;
        let connections = &mut self.nodes[reader].connections.brief;
        let Some(brief) = connections.get_mut(&(holder as u32)).filter(|it| it.requests > 0) else { return };
        brief.requests -= 1;
        if brief.requests > 0 {
            return;
        }
        let since = std::mem::replace(&mut brief.since, self.now);
        if !is_with_notary {
            connections.remove(&(holder as u32));
        }
        self.charge_pings(reader, holder, since);
    }

    /// Closes a worker's kept connections: those of one job, or all of them.
    pub(crate) fn close_kept_connections(&mut self, who: NodeIndex, job: Option<JobId>) {
        let kept = &mut self.nodes[who].connections.kept;
        let closed: Vec<_> = kept.extract_if(.., |_, it| job.is_none_or(|job| it.job == job)).collect();
        for (other, _) in closed {
            self.nodes[other as usize].connections.kept.remove(&(who as u32));
        }
    }

    fn keep_connection(&mut self, one: NodeIndex, other: NodeIndex, job: JobId) {
        let kept = Kept { job, pings_paid_until: self.now };
        self.nodes[one].connections.kept.insert(other as u32, kept);
        self.nodes[other].connections.kept.insert(one as u32, kept);
    }

    fn charge_pings(&mut self, one: NodeIndex, other: NodeIndex, since: Duration) {
        let Some(wire) = self.timing.wire else { return };
        for end in [one, other] {
            self.charge_uplink(end, wire.open_bytes_per_s * (self.now - since).as_secs_f64());
        }
    }
}
