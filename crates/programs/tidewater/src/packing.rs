//! How a job's reads were packed into parts, and so which other jobs may read those parts.

use assay_dataflow::ProgramRef;

use crate::{
    NAME, ONE_K_VERSION, Params, Trimming, UNGROUPED_VERSION, VERSION,
    params::{PHRED_33, PHRED_64},
};

/// Everything but the files and the sizes of parts that decides what a job's parts hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Packing {
    /// The lengths of k-mer that can be counted from them.
    pub packed_for: PackedFor,
    /// Bases of a lower quality were left out. It is on the scale of Phred+33, whatever the files had.
    pub min_quality: u8,
    /// Whether FASTQ was taken for Phred+64.
    pub is_phred_64: bool,
    /// What was cut off each read.
    pub trimming: Trimming,
    /// Whether parts may hold groups of overlapping reads, which the versions before [`VERSION`] cannot decode.
    pub may_be_grouped: bool,
}

/// The lengths of k-mer that can be counted from some parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PackedFor {
    /// Any that [`Params`] allows.
    EveryK,
    /// Only this one. Shorter stretches are gone, and long reads repeat `k - 1` bases at places that are not marked.
    OneK(u32),
}

/// Why a job cannot count some stored reads.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum WrongPacking {
    /// They were packed for another k.
    #[error(
        "an earlier release stored these reads for k = {stored} alone; give --k {stored}, or upload the files again to count \
         them at k = {wanted}"
    )]
    K {
        /// The k that they serve.
        stored: u32,
        /// The job's.
        wanted: u32,
    },
    /// They were masked at another quality.
    #[error(
        "these reads were stored with --min-quality {stored}, and their qualities were not kept; give --min-quality {stored}, \
         or upload the files again to count them with --min-quality {wanted}"
    )]
    MinQuality {
        /// The quality that they were masked at.
        stored: u8,
        /// The job's.
        wanted: u8,
    },
    /// Their qualities were read in the other encoding, which has this offset.
    #[error(
        "these reads were masked as Phred+{0}, and their qualities were not kept; give --quality-offset {0}, or upload the \
         files again"
    )]
    QualityOffset(u8),
    /// They were trimmed otherwise.
    #[error(
        "these reads were stored with {stored}, which acts only as files are read; count them so, or upload the files again to count \
         them with {wanted}"
    )]
    Trimming {
        /// How they were trimmed.
        stored: Trimming,
        /// The job's way.
        wanted: Trimming,
    },
}

impl Packing {
    /// How a job of this program packs its files. `None` unless it is a k-mer job that this build runs.
    pub fn of(program: &ProgramRef) -> Option<Self> {
        let params = Params::from_json(&program.params).ok()?;
        let packed_for = match (program.name.as_str(), program.version) {
            (NAME, UNGROUPED_VERSION | VERSION) => PackedFor::EveryK,
            (NAME, ONE_K_VERSION) => PackedFor::OneK(params.k),
            _ => return None,
        };
        let is_phred_64 = params.quality_offset == Some(PHRED_64);
        let may_be_grouped = program.version > UNGROUPED_VERSION;
        Some(Self {
            packed_for,
            min_quality: params.min_quality_in_phred_33(),
            is_phred_64,
            trimming: params.trimming(),
            may_be_grouped,
        })
    }

    /// Checks that counting such parts with `params` gives the result of the original files.
    pub fn serves(&self, params: &Params) -> Result<(), WrongPacking> {
        if let PackedFor::OneK(stored) = self.packed_for
            && stored != params.k
        {
            return Err(WrongPacking::K { stored, wanted: params.k });
        }
        let offset = if self.is_phred_64 { PHRED_64 } else { PHRED_33 };
        let stored = self.min_quality + PHRED_33 - offset;
        if stored != params.min_quality {
            return Err(WrongPacking::MinQuality { stored, wanted: params.min_quality });
        }
        if offset != params.quality_offset.unwrap_or(PHRED_33) {
            return Err(WrongPacking::QualityOffset(offset));
        }
        if self.trimming != params.trimming() {
            return Err(WrongPacking::Trimming { stored: self.trimming, wanted: params.trimming() });
        }
        Ok(())
    }

    /// The earliest version of the program that reads such parts.
    pub fn version_min(&self) -> u32 {
        if self.may_be_grouped { VERSION } else { ONE_K_VERSION }
    }

    /// The latest version of the program that reads such parts. A job takes the least of those of its inputs.
    pub fn version_max(&self) -> u32 {
        match self.packed_for {
            PackedFor::EveryK => VERSION,
            PackedFor::OneK(_) => ONE_K_VERSION,
        }
    }
}
