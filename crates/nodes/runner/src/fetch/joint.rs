//! Fetching the whole of several outputs, for a joint seal.

use std::{io, sync::Arc};

use assay_commitment::{Piece, PieceRef, PieceTable};
use assay_dataflow::TaskId;

use super::{
    Fetcher, Sources,
    driver::{FetchDriver, Reporting},
};
use crate::{
    FetchedOutput,
    error::StepError,
    transfer::{PieceLocation, WantedPiece},
};

impl Fetcher<'_> {
    /// Every source, each of `pieces` pieces. If their tables claim more than `bytes_max`, none of the pieces is fetched.
    ///
    /// Nor is the piece of each that the seal makes by itself, which `restored` picks. Only its name is returned.
    pub async fn joint_outputs(
        self,
        stage: u8,
        pieces: u32,
        bytes_max: u64,
        restored: impl Fn(&PieceTable) -> Option<u32>,
        sources: &mut Sources,
    ) -> io::Result<Vec<FetchedOutput>> {
        let width = pieces as usize;
        'roots: loop {
            sources.catch_up();
            sources.manifest().await;
            let mut outputs = Vec::new();
            for source in sources.known().iter().flatten() {
                let table: Arc<PieceTable> = self.table(TaskId::new(stage, source.index), source).await?;
                if table.0.len() != width {
                    return Err(StepError::ShortTable.into());
                }
                outputs.push(FetchedOutput {
                    root: source.root,
                    table,
                    places: Vec::new(),
                    pieces: Vec::new(),
                });
            }
            self.note_awaits_store(false);
            if claimed_bytes(&outputs, &restored) > bytes_max {
                return Ok(outputs);
            }
            let mut driver =
                FetchDriver::new(self, outputs.len() * width, Reporting::InRows { slots: pieces });
            let mut changed: Vec<_> = (0..outputs.len()).collect();
            loop {
                for at in changed.drain(..) {
                    let source = sources.known()[at].as_ref().expect("every source was waited for");
                    if source.root != outputs[at].root {
                        continue 'roots;
                    }
                    let skipped = restored(&outputs[at].table);
                    for (piece, &name) in (0..).zip(&outputs[at].table.0) {
                        // An empty piece fills its slot at once.
                        let name = if skipped == Some(piece) { PieceRef::of(&[]) } else { name };
                        let location =
                            PieceLocation::Output { task: TaskId::new(stage, source.index), piece };
                        driver.want(
                            at * width + piece as usize,
                            WantedPiece::new(location, name),
                            &source.holders,
                        );
                    }
                }
                if driver.is_complete() {
                    break;
                }
                tokio::select! {
                    slots = sources.changed() => changed = slots,
                    step = driver.advance() => step?,
                }
            }
            for (output, fetched) in outputs.iter_mut().zip(driver.into_pieces().chunks(width)) {
                output.places = (0..pieces).collect();
                output.pieces = fetched.to_vec();
                if let Some(at) = restored(&output.table) {
                    output.pieces[at as usize] = Piece::elsewhere(output.table.0[at as usize]);
                }
            }
            return Ok(outputs);
        }
    }
}

/// What a joint seal of these outputs would fetch, or what it would restore if that is more.
pub fn claimed_bytes(outputs: &[FetchedOutput], restored: impl Fn(&PieceTable) -> Option<u32>) -> u64 {
    let mut sums = [0u64; 2];
    for FetchedOutput { table, .. } in outputs {
        let restored = restored(table);
        for (piece, name) in (0..).zip(&table.0) {
            let sum = &mut sums[usize::from(restored == Some(piece))];
            *sum = sum.saturating_add(name.bytes);
        }
    }
    sums[0].max(sums[1])
}
