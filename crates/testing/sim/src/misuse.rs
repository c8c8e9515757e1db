//! What a hostile worker can do with its session, beyond its [`Behaviour`](crate::Behaviour) in a task.

use assay_dataflow::TaskId;
use assay_protocol::{AttemptId, Inventory, Missing, Progress, Report};
use assay_scheduler::SchedulerEvent;

use crate::{
    NodeIndex, Sim,
    node::{SimAttempt, SimNode},
};

impl Sim {
    /// The worker deletes the inputs that it has kept, and tells nobody.
    pub fn drop_inputs(&mut self, who: NodeIndex) {
        self.nodes[who].disk.drop_inputs();
    }

    /// What the runner would truthfully send as its inventory.
    pub fn inventory(&self, who: NodeIndex) -> Inventory {
        self.nodes[who].inventory()
    }

    /// The worker sends any inventory that it likes, unasked.
    pub fn send_inventory(&mut self, who: NodeIndex, inventory: Inventory) {
        let (runner, build) = (self.nodes[who].id, self.nodes[who].build.clone());
        self.leader.tell(SchedulerEvent::Present { runner, notary: false, build, inventory });
    }

    /// The worker reports that an attempt lacks just what these runners hold, or can serve, of its sources.
    pub fn blame(&mut self, who: NodeIndex, id: AttemptId, holders: &[NodeIndex]) {
        let Some(SimAttempt { assignment, fetch, .. }) = self.nodes[who].attempts.get(&id) else {
            return self.send_report(
                who,
                Report::Progress(vec![Progress { attempt: id, missing: Missing::all(1) }]),
            );
        };
        let is_blamed = |source: u32| {
            let key = fetch.stage.map(|stage| (assignment.job, TaskId::new(stage, fetch.first + source)));
            let serves = |node: &SimNode| key.map_or(node.is_notary, |key| node.disk.output(key).is_some());
            holders.iter().any(|&holder| serves(&self.nodes[holder]))
        };
        let mut missing = Missing::all(fetch.sources());
        (0..fetch.sources()).filter(|&source| !is_blamed(source)).for_each(|source| missing.set(source, 0));
        self.report(who, Report::Progress(vec![Progress { attempt: id, missing }]));
    }

    /// The worker hangs up, and is back at once.
    pub fn rejoin(&mut self, who: NodeIndex) {
        self.leader.tell(SchedulerEvent::Gone(self.nodes[who].id));
        self.connect(who);
    }

    /// The worker displaces its own session with a silent one, so that it seems to be between coordinators.
    pub fn step_away(&mut self, who: NodeIndex) {
        self.leader.tell(SchedulerEvent::Suspect(self.nodes[who].id));
    }

    /// From now on a notary that seals a false output gives up, as if its bytes had found a bug or filled a disk.
    pub fn crash_seals_on_lies(&mut self) {
        self.seals_crash_on_lies = true;
    }
}
