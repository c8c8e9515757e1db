//! What a worker must get right before it may join: a small job of each program, to the last byte of every task.
//!
//! Two builds that differ in any such byte would convict each other. So if a change moves a fingerprint, first
//! raise that program's `VERSION`, and only then pin the new one.

use assay_commitment::Piece;
use assay_program::{CutOptions, InputFile, collect_parts};
use assay_sandbox::SelfTestJob;
use assay_tidewater::{
    Params,
    plan::{self, FleetSize, Overrides},
};
use assay_worker::KnownAnswer;

const TIDEWATER_V7: &str = "0b421533a270953140bee0eab3ae82cafe8392e52147e80e668b09730f66c1aa";
const SANDBOX_V7: &str = "5829462d5e8de110d7d63da1e878dd0dfe2fece15aef42326b05f9bf6f1c15d9";

macro_rules! vector {
    ($name:literal) => {
        ($name, include_bytes!(concat!("../../../../tests/vectors/small-genome/", $name)))
    };
}

const READS: [(&str, &[u8]); 2] = [vector!("reads-1.fq"), vector!("reads-2.fq.gz")];
const WIDTHS: Overrides = Overrides { mappers: Some(1), reducers: Some(2), graph_tasks: Some(2) };

pub fn known_answers() -> anyhow::Result<Vec<KnownAnswer>> {
    Ok(vec![tidewater(assay_tidewater::VERSION, TIDEWATER_V7)?, sandbox()?])
}

fn tidewater(version: u32, fingerprint: &str) -> anyhow::Result<KnownAnswer> {
    let mut draft = plan::draft(Params::new(31, 3)?, 0, FleetSize::default(), WIDTHS);
    draft.pipeline.program.version = version;
    let reads = READS.map(|(name, bytes)| InputFile::in_memory(name, bytes));
    let program = assay_tidewater::load(&draft.pipeline)?;
    let parts = collect_parts(|emit| program.cut(&reads, &CutOptions::new(draft.part_bytes), emit))?;
    let parts: Vec<_> = parts.into_iter().map(Piece::from_bytes).collect();
    let sizes: Vec<_> = parts.iter().map(|part| part.name().bytes).collect();
    let pipeline = plan::finish(&draft.pipeline, WIDTHS, &sizes);
    Ok(KnownAnswer {
        pipeline,
        attachments: Vec::new(),
        parts,
        fingerprint: fingerprint.parse()?,
        is_optional: false,
    })
}

fn sandbox() -> anyhow::Result<KnownAnswer> {
    let SelfTestJob { pipeline, module, part } = assay_sandbox::self_test_job();
    Ok(KnownAnswer {
        pipeline,
        attachments: vec![module],
        parts: vec![part],
        fingerprint: SANDBOX_V7.parse()?,
        // It reserves 4 GB of address space and makes code at run time, and some systems allow neither.
        is_optional: true,
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use assay_worker::SelfTestError;

    use super::*;
    use crate::catalog::BuiltInCatalog;

    async fn check(known: KnownAnswer) -> Result<(), SelfTestError> {
        known.check(Arc::new(BuiltInCatalog::default()), std::env::temp_dir()).await
    }

    #[tokio::test]
    async fn tidewater_writes_the_bytes_that_its_version_always_has() {
        check(tidewater(7, TIDEWATER_V7).unwrap())
            .await
            .expect("raise the version before pinning other bytes");
    }

    #[tokio::test]
    async fn the_tidewater_of_release_0_8_0_still_writes_its_bytes() {
        let known = tidewater(6, "6c94dd9ce40fb3b1dcc9351200238138cfc14731301525b147857b3b669b80ff");
        check(known.unwrap()).await.unwrap();
    }

    #[tokio::test]
    async fn the_tidewater_that_packs_for_one_k_still_writes_its_bytes() {
        let known = tidewater(5, "219c6ca4104c8edc38564ec77d39a85b96a22591c8218388c517cf114f498c2f");
        check(known.unwrap()).await.unwrap();
    }

    #[tokio::test]
    async fn the_sandbox_writes_the_bytes_that_its_version_always_has() {
        check(sandbox().unwrap()).await.expect("raise the version before pinning other bytes");
    }

    #[tokio::test]
    async fn the_sandbox_of_release_0_3_0_still_writes_its_bytes() {
        let mut known = sandbox().unwrap();
        known.pipeline.program.version = 6;
        known.fingerprint =
            "52c5ca53009f07e840773e439e4e632f24f708c3d8ea0fb1cde2a9a691ebf2f0".parse().unwrap();
        check(known).await.unwrap();
    }

    #[tokio::test]
    async fn other_intermediate_bytes_fail_though_the_result_is_the_same() {
        let mut known = tidewater(7, TIDEWATER_V7).unwrap();
        known.pipeline.stages[0].tasks += 1;
        assert!(check(known).await.unwrap_err().to_string().contains("its outputs hash to"));
    }
}
