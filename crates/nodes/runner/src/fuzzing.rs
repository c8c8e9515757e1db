//! What `assay-fuzz` needs of this crate's private code.

use std::{path::Path, sync::Arc};

use assay_commitment::{PieceRef, PieceTable};
use assay_dataflow::{JobId, TaskId};

use crate::{
    output_store::record::{self, RecordHeader},
    transfer::{AskedPiece, ColumnQuery, PieceLocation, WantedPiece},
};

/// Some queries that one runner may send another, encoded.
pub fn queries() -> [Vec<u8>; 2] {
    let want =
        WantedPiece::new(PieceLocation::Output { task: TaskId::new(0, 1), piece: 0 }, PieceRef::of(b"piece"));
    let column = ColumnQuery { piece: 0, roots: vec![PieceTable::default().root()] };
    [postcard::to_stdvec(&vec![want; 2]).unwrap(), postcard::to_stdvec(&column).unwrap()]
}

/// Whether a holder would take these bytes for a query.
pub fn is_query(bytes: &[u8]) -> bool {
    assay_https::decode::<Vec<AskedPiece>>(bytes).is_ok() | assay_https::decode::<ColumnQuery>(bytes).is_ok()
}

/// An output of one piece, as it lies on a runner's disk.
pub fn output_record(piece: &[u8]) -> Vec<u8> {
    let table = Arc::new(PieceTable(vec![PieceRef::of(piece)]));
    let label = RecordHeader {
        job: JobId(1),
        task: TaskId::new(0, 0),
        made_from: None,
        table,
        omitted: 0,
        skipped: 0,
        layout: None,
    };
    [&label.encode(), piece].concat()
}

/// The piece tables of the outputs that a runner finds in this file when it starts.
pub fn scan_outputs(file: &Path) -> Vec<Arc<PieceTable>> {
    record::scan(file).unwrap().map(|(label, _)| label.table).collect()
}
