//! What a worker must get right before it may join: one of the project's test vectors, through every stage.

use assay_commit::{Piece, PieceRef};
use assay_dataflow::ResultFile;
use assay_kernel::InputFile;
use assay_tidewater::{
    Params,
    plan::{self, Fleet, Overrides},
};
use assay_worker::KnownAnswer;

macro_rules! vector {
    ($name:literal) => {
        ($name, include_bytes!(concat!("../../../tests/vectors/small-genome/", $name)))
    };
}

const READS: [(&str, &[u8]); 2] = [vector!("reads-1.fq"), vector!("reads-2.fq.gz")];
const RESULT: [(&str, &[u8]); 2] = [vector!("spectrum.histo"), vector!("summary.json")];
const WIDTHS: Overrides = Overrides { mappers: Some(1), reducers: Some(2), graph_tasks: Some(2) };

pub fn known_answers() -> anyhow::Result<Vec<KnownAnswer>> {
    let draft = plan::draft(Params::new(31, 3)?, 0, Fleet::default(), WIDTHS);
    let reads = READS
        .map(|(name, bytes)| InputFile { name: name.into(), open: Box::new(move || Ok(Box::new(bytes))) });
    let mut parts = Vec::new();
    assay_tidewater::load(&draft.pipeline)?.cut(&reads, draft.part_bytes, &mut |part| {
        parts.push(Piece::from_bytes(part));
        Ok(())
    })?;
    let sizes: Vec<_> = parts.iter().map(|part| part.name().bytes).collect();
    let files = RESULT.map(|(path, bytes)| ResultFile::new(path, 0, PieceRef::of(bytes))).into();
    Ok(vec![KnownAnswer { pipeline: plan::finish(&draft.pipeline, WIDTHS, &sizes), parts, files }])
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::catalog::Programs;

    #[tokio::test]
    async fn this_build_passes_and_a_wrong_answer_would_not() {
        let check =
            async |known: KnownAnswer| known.check(Arc::new(Programs::default()), std::env::temp_dir()).await;
        let mut known = known_answers().unwrap().remove(0);
        check(known.clone()).await.unwrap();

        known.files[1].piece.hash.0[0] ^= 1;
        assert!(check(known).await.unwrap_err().to_string().contains("a wrong summary.json"));
    }
}
