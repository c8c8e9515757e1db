//! A shard is this header, and then the solid blocks of its buckets.

use std::{io::BufRead, ops::Range};

use assay_program::Fault;

use super::{
    frame::{get_bytes, get_varint, put_varint},
    malformed, require,
};
use crate::{Params, RESULT_FORMAT, kmer::BUCKETS};

const MAGIC: &[u8] = b"TIDE";

/// Says which job's parameters and which buckets a shard is for, so that it can be read by itself.
pub struct ShardHeader {
    pub params: Params,
    pub buckets: Range<u32>,
}

impl ShardHeader {
    pub fn encode(&self) -> Vec<u8> {
        let Self { params, buckets } = self;
        let mut bytes = MAGIC.to_vec();
        for field in [
            RESULT_FORMAT.into(),
            params.k.into(),
            params.min_count,
            buckets.start.into(),
            buckets.end.into(),
        ] {
            put_varint(&mut bytes, field);
        }
        bytes
    }

    pub fn read(from: &mut impl BufRead) -> Result<Self, Fault> {
        let mut magic = Vec::new();
        get_bytes(from, MAGIC.len(), &mut magic)?;
        require(magic == MAGIC, "it is not a shard")?;
        require(
            get_varint(from)? == u64::from(RESULT_FORMAT),
            "it is in a format that this release of assay lacks",
        )?;
        let narrow = |field: u64| u32::try_from(field).unwrap_or(u32::MAX);
        let params = Params::new(narrow(get_varint(from)?), get_varint(from)?);
        let buckets = narrow(get_varint(from)?)..narrow(get_varint(from)?);
        require(
            buckets.start <= buckets.end && buckets.end <= BUCKETS,
            "its range of buckets is impossible",
        )?;
        Ok(Self { params: params.map_err(|cause| malformed(&cause.to_string()))?, buckets })
    }
}
