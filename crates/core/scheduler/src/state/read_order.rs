//! The order in which notaries read a stage's outputs, when there are more than they have slots for.
//!
//! One worker often holds hundreds of neighbouring outputs. Read in the order of their tasks, they would fill all the
//! notaries' slots with waits for a few uplinks, while the notaries' own link stood idle. So holders take turns, each in
//! proportion to its rate. This is start-time fair queueing (Goyal et al. 1996), with a holder for each flow.
//!
//! Tiny outputs share a turn. If each had its own, the holder's connection would be closed long before its next.

use std::{collections::BTreeMap, time::Duration};

use assay_commitment::NodeId;
use assay_protocol::AttemptKind;

use crate::params::BATCH_TASKS;

/// The fair queue of one stage's outputs. Each read gets a tag in virtual time, and the least tag goes first.
#[derive(Default)]
pub(crate) struct ReadOrder {
    /// The virtual time. It is at least the tag of every read that has been started.
    now: Duration,
    /// How long the read that was tagged last takes.
    transfer: Duration,
    flows: BTreeMap<NodeId, Flow>,
}

/// One holder's reads.
#[derive(Default)]
struct Flow {
    /// When it will have sent all that has been tagged so far.
    free_at: Duration,
    /// The tag of its latest turn for tiny outputs, and how many more that has room for.
    tiny_turn: (Duration, u32),
}

impl ReadOrder {
    /// Queues a read that will take `transfer` of the holder's uplink, and returns its tag.
    pub fn tag(&mut self, holder: NodeId, transfer: Duration) -> Duration {
        let free_at = &mut self.flows.entry(holder).or_default().free_at;
        let start = self.now.max(*free_at);
        (*free_at, self.transfer) = (start.saturating_add(transfer), transfer);
        start
    }

    /// Likewise for a tiny output.
    pub fn tag_tiny(&mut self, holder: NodeId, transfer: Duration) -> Duration {
        let own_tag = self.tag(holder, transfer);
        let (tag, room) = &mut self.flows.entry(holder).or_default().tiny_turn;
        if *room == 0 {
            (*tag, *room) = (own_tag, BATCH_TASKS);
        }
        *room -= 1;
        *tag
    }

    /// Notes that the read with this tag has left a queue of so many. Time passes even if that was its holder's first, or a stream
    /// of new holders would keep every second output waiting until the job's end.
    pub fn advance_to(&mut self, tag: Duration, queued: usize) {
        self.now = self.now.saturating_add(self.transfer.div_f64(queued.max(1) as f64)).max(tag);
    }
}

/// Whether such an attempt is a notary's routine read of a whole output.
pub(crate) fn is_ordered_read(kind: AttemptKind) -> bool {
    matches!(kind, AttemptKind::Seal | AttemptKind::Persist)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holders_take_turns_in_proportion_to_their_rates_and_a_latecomer_gets_no_burst() {
        let [fast, slow, late] = [1, 2, 3].map(|byte| NodeId::from_bytes([byte; 32]));
        let mut order = ReadOrder::default();
        let tags = |order: &mut ReadOrder, holder, seconds| {
            [(); 3].map(|()| order.tag(holder, Duration::from_secs(seconds)).as_secs())
        };
        assert_eq!(tags(&mut order, fast, 1), [0, 1, 2]);
        assert_eq!(tags(&mut order, slow, 4), [0, 4, 8]);
        order.advance_to(Duration::from_secs(4), 6);
        assert_eq!(tags(&mut order, late, 1), [4, 5, 6]);
    }

    #[test]
    fn a_holders_second_output_is_not_passed_by_newcomers_for_ever() {
        let (mut order, transfer) = (ReadOrder::default(), Duration::from_secs(100));
        let [_, second] = [(); 2].map(|()| order.tag(NodeId::from_bytes([0; 32]), transfer));
        let passes = |&newcomer: &u8| {
            let tag = order.tag(NodeId::from_bytes([newcomer; 32]), transfer);
            order.advance_to(tag, 10);
            tag < second
        };
        assert_eq!((1..100).take_while(passes).count(), 10);
    }

    #[test]
    fn a_batch_of_tiny_outputs_shares_a_turn_and_the_next_batch_waits_for_its_own() {
        let (mut order, holder) = (ReadOrder::default(), NodeId::from_bytes([1; 32]));
        let mut tag = || order.tag_tiny(holder, Duration::from_millis(1)).as_millis();
        assert!((0..BATCH_TASKS).all(|_| tag() == 0));
        assert_eq!(tag(), BATCH_TASKS.into());
    }
}
