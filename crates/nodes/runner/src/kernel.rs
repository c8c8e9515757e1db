//! Running a kernel, so that whatever is signed is what every honest machine would have signed.

use std::{io, sync::Arc};

use assay_commitment::{Hash, Piece};
use assay_program::{Fault, Program, Room};
use assay_protocol::Assignment;
use tokio_util::sync::CancellationToken;

use crate::{
    Output,
    node::Node,
    shelf::{Draft, Rack, check},
};

/// What every honest run on the same inputs comes to.
pub enum Outcome {
    Output(Arc<Output>),
    /// The reason is for people, and is not signed.
    Rejected(String),
}

pub struct Run {
    pub node: Arc<Node>,
    pub rack: Arc<Rack>,
    pub assignment: Arc<Assignment>,
    pub program: Arc<dyn Program>,
    pub inputs: Arc<[Piece]>,
    pub stopped: CancellationToken,
}

impl Run {
    /// The output of an earlier run of our own. One that was merely copied here never counts, or an auditor
    /// could end up vouching for bytes that it did not compute.
    pub fn remembered(&self) -> Option<Arc<Output>> {
        self.rack.get(self.assignment.task).filter(|output| output.made_from() == Some(self.identity()))
    }

    fn identity(&self) -> Hash {
        let names: Vec<_> = self.inputs.iter().map(Piece::name).collect();
        Hash::of_value("assay run", &(self.assignment.pipeline.program.digest(), names))
    }

    pub fn execute(self, room: &Room) -> io::Result<Outcome> {
        let (task, pipeline) = (self.assignment.task, &self.assignment.pipeline);
        let bytes_max = pipeline.stage(task.stage).output_bytes_max;
        let mut draft = Draft::new(&self.node.shelf, pipeline.pieces(task), bytes_max, &self.stopped);
        let ran = self.program.run(task, &self.inputs, &mut draft, room);
        // The sink's word comes first, in case the kernel swallowed or reworded its refusal.
        match draft.fault().map_or(ran, Err) {
            // By now the shelf may hold a newer output of the task, which this one must not displace.
            Ok(()) if self.stopped.is_cancelled() => Err(io::Error::other("the attempt was ended")),
            Ok(()) => {
                let output = draft.shelve(&self.rack, task, self.identity())?;
                #[cfg(feature = "lab")]
                let output = self.let_alter(output)?;
                Ok(Outcome::Output(output))
            }
            Err(Fault::Local(error)) => Err(error),
            Err(Fault::Rejected(why)) => {
                // A kernel that mistook a rotten file for malformed input would get this worker convicted.
                self.inputs.iter().try_for_each(check)?;
                Ok(Outcome::Rejected(why))
            }
        }
    }

    #[cfg(feature = "lab")]
    fn let_alter(&self, honest: Arc<Output>) -> io::Result<Arc<Output>> {
        let Some(mischief) = &self.node.mischief else { return Ok(honest) };
        let mut pieces = honest.pieces()?;
        mischief.alter(&self.assignment, &self.inputs, &mut pieces);
        if pieces.iter().map(Piece::name).eq(honest.table().0.iter().copied()) {
            return Ok(honest);
        }
        self.node.shelf.put(&self.rack, self.assignment.task, Some(self.identity()), pieces)
    }
}
