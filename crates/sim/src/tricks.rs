//! What a hostile worker can do with its session, beyond its [`Conduct`](crate::Conduct) in a task.

use assay_protocol::{Inventory, Report};
use assay_schedule::Event;

use crate::{NodeIndex, Sim};

impl Sim {
    /// What the runner would truthfully show.
    pub fn inventory(&self, who: NodeIndex) -> Inventory {
        self.nodes[who].inventory()
    }

    /// The worker shows any inventory that it likes, unasked.
    pub fn show(&mut self, who: NodeIndex, inventory: Inventory) {
        self.leader.tell(Event::Present { runner: self.nodes[who].id, notary: false, inventory });
    }

    pub fn say(&mut self, who: NodeIndex, report: Report) {
        self.report(who, report);
    }

    /// The worker hangs up, and is back at once.
    pub fn rejoin(&mut self, who: NodeIndex) {
        self.leader.tell(Event::Gone(self.nodes[who].id));
        self.connect(who);
    }

    /// The worker displaces its own session with a silent one, so that it seems to be between coordinators.
    pub fn step_away(&mut self, who: NodeIndex) {
        self.leader.tell(Event::Away(self.nodes[who].id));
    }

    /// From now on a notary that seals a false output gives up, as if its bytes had found a bug or filled a disk.
    pub fn let_lies_choke_notaries(&mut self) {
        self.lies_choke_notaries = true;
    }
}
