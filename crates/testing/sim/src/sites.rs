//! The copies between the notaries' sites, which share the sites' links with all else. Copies within a site are free.

use std::collections::BTreeSet;

use assay_commitment::{Hash, PieceRef};
use assay_dataflow::{JobId, TaskId};
use assay_protocol::Assignment;

use crate::{NodeIndex, Sim, store::ObjectKind};

impl Sim {
    /// The notaries are dealt to the sites in turn.
    pub(crate) fn site_of(&self, notary: NodeIndex) -> usize {
        self.notaries.iter().position(|&it| it == notary).expect("it is a notary") % self.sites
    }

    /// Charges for the second site's copy of an uploaded part. What it takes of the inbound links is in the upload's pace.
    pub(crate) fn copy_part(&mut self, part: PieceRef) {
        let writer = self.notaries_for(part.hash)[0];
        for _ in self.owners_at_other_sites(writer, ObjectKind::Input, part.hash) {
            self.charge_uplink(writer, part.bytes as f64 * self.wire_factor());
            self.totals.bytes_between_sites += part.bytes;
        }
    }

    /// Charges for the copies of the files that a notary's attempt has proven.
    pub(crate) fn copy_files(
        &mut self,
        writer: NodeIndex,
        &Assignment { job, task, kind, ref pipeline, .. }: &Assignment,
    ) {
        let (stage, read) = kind.outputs_read(pipeline, task);
        read.for_each(|index| self.copy_file(writer, job, TaskId::new(stage, index)));
    }

    fn copy_file(&mut self, writer: NodeIndex, job: JobId, task: TaskId) {
        let bytes = self.jobs[&job].model.extra_bytes(task);
        let name = Hash::of_value("stored", &(job, task));
        for owner in self.owners_at_other_sites(writer, ObjectKind::Result, name) {
            let on_the_wire = bytes as f64 * self.wire_factor();
            self.charge_uplink(writer, on_the_wire);
            self.charge_downlink(owner, on_the_wire);
            self.totals.bytes_between_sites += bytes;
            self.totals.result_bytes_between_sites += bytes;
        }
    }

    /// The first at each, which passes the object on within its site.
    fn owners_at_other_sites(&self, writer: NodeIndex, kind: ObjectKind, name: Hash) -> Vec<NodeIndex> {
        let mut reached = BTreeSet::from([self.site_of(writer)]);
        let owners = self.notaries_for(name).into_iter().take(self.copies(kind));
        owners.filter(|&owner| reached.insert(self.site_of(owner))).collect()
    }
}
