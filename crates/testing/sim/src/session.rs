//! What a coordinator's gateway makes of a runner's silence. It runs the real failure detector.

use assay_liveness::{FailureDetector, Liveness};
use assay_scheduler::{Effect, SchedulerEvent};

use crate::{NodeIndex, Sim, event::SimEvent, node::index_of};

impl Sim {
    pub(crate) fn fall_silent(&mut self, who: NodeIndex) {
        let fresh = FailureDetector::new(self.now, self.timing.heartbeat);
        let due = self.nodes[who].silence.get_or_insert(fresh).next_check();
        self.at(due, SimEvent::CheckSilence(who));
    }

    pub(crate) fn check_silence(&mut self, who: NodeIndex) {
        let node = &mut self.nodes[who];
        let Some(detector) = &mut node.silence else { return };
        if self.now < detector.next_check() {
            return;
        }
        match (detector.liveness(), detector.check(self.now)) {
            (_, Liveness::Gone) => return self.close_session(who),
            (Liveness::Alive, Liveness::Suspect) => self.leader.tell(SchedulerEvent::Suspect(node.id)),
            _ => {}
        }
        self.fall_silent(who);
    }

    pub(crate) fn close_session(&mut self, who: NodeIndex) {
        let node = &mut self.nodes[who];
        (node.silence, node.is_connected) = (None, false);
        self.leader.tell(SchedulerEvent::Gone(node.id));
    }

    /// Keeps back what is meant for runners that are asleep, as their sockets would, and returns the rest.
    pub(crate) fn hold_for_sleepers(&mut self, mut effect: Effect) -> Option<Effect> {
        let is_asleep = |node: &crate::node::SimNode| node.is_connected && node.silence.is_some();
        match &mut effect {
            Effect::Assign { to, .. } if is_asleep(&self.nodes[index_of(*to)]) => {
                self.nodes[index_of(*to)].unread.push(effect);
                return None;
            }
            Effect::Send { to, message } => to.retain(|&id| {
                let node = &mut self.nodes[index_of(id)];
                if is_asleep(node) {
                    node.unread.push(Effect::Send { to: vec![id], message: message.clone() });
                }
                !is_asleep(node)
            }),
            _ => {}
        }
        Some(effect)
    }

    /// A runner wakes. If its session is still open, it reads what it has missed.
    pub(crate) fn resume_session(&mut self, who: NodeIndex) {
        let node = &mut self.nodes[who];
        if !node.is_up || node.silence.is_none() {
            return;
        }
        if !node.is_connected {
            return self.connect(who);
        }
        node.silence = None;
        self.leader.tell(SchedulerEvent::Alive(node.id));
        std::mem::take(&mut node.unread).into_iter().for_each(|effect| self.perform(effect));
    }
}
