//! What is recorded of each file that a job has read.

use assay_dataflow::ContentSum;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Fingerprint, Fingerprinter, InputFile, ReadSample, Sha256, shown_name};

/// What was read of one file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct InputSummary {
    /// The file's [name](InputFile::name).
    pub name: String,
    /// How many of its bytes were read, before decompression.
    pub bytes: u64,
    /// How many records those held.
    pub records: u64,
    /// The checksum of the whole file, before decompression, if that was [asked for](InputFile::with_checksum).
    pub sha256: Option<Sha256>,
    /// One for each file within it that has records. There are none if a release before 0.9.0 read any of it, or if it was stored in a
    /// format before 8.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fingerprints: Vec<Fingerprint>,
    /// One for each fingerprint, or none. Only a k-mer job's files have them, from format 9 on, and never in a receipt.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub samples: Vec<ReadSample>,
    /// What the parts must add up to, if the program [sums them](crate::Seal::contents_of). It depends on how the file was cut, so only
    /// the machine that did that has it.
    #[serde(skip)]
    pub content_sum: ContentSum,
    /// Only the command that has had the file read has this.
    #[serde(skip)]
    pub observed: crate::Observed,
}

impl InputSummary {
    /// For a file of which nothing was read.
    pub fn unread(file: &InputFile) -> Self {
        Self { name: file.name.clone(), ..Self::default() }
    }

    /// The same, under its [`shown_name`].
    pub fn shown(&self) -> Self {
        Self { name: shown_name(&self.name), ..self.clone() }
    }

    /// The same, with the fingerprint and the sample of all that was read.
    pub fn fingerprinted(self, read: Fingerprinter) -> Self {
        let (fingerprint, sample) = read.finish();
        Self { fingerprints: Vec::from_iter(fingerprint), samples: Vec::from_iter(sample), ..self }
    }

    /// Makes the samples of these files fit in `bytes` together. If that leaves too little of each, they are dropped.
    pub fn shrink_samples(files: &mut [Self], bytes: usize) {
        let each = bytes / files.iter().map(|file| file.samples.len()).sum::<usize>().max(1);
        for file in files {
            if each < ReadSample::BYTES_MIN || file.samples.len() != file.fingerprints.len() {
                file.samples = Vec::new();
            }
            file.samples.iter_mut().for_each(|sample| sample.shrink_to(each));
        }
    }

    /// The same, with a [doubt](InputFile::doubt), unless it has one already.
    pub fn doubted(mut self, doubt: Option<String>) -> Self {
        self.observed.doubt = self.observed.doubt.or(doubt);
        self
    }

    /// Whether it has records, but no fingerprint of them.
    pub fn lacks_fingerprints(&self) -> bool {
        self.records > 0 && self.fingerprints.is_empty()
    }

    /// The fingerprint of all these files' records together, if there are any, and each file has its own.
    pub fn joint_fingerprint(files: &[Self]) -> Option<Fingerprint> {
        let all = files.iter().flat_map(|file| &file.fingerprints).copied().reduce(Fingerprint::plus);
        all.filter(|_| !files.iter().any(Self::lacks_fingerprints))
    }

    /// Adds what was read in another slice or share of the same file.
    pub fn add(&mut self, other: &Self) {
        match (self.lacks_fingerprints() || other.lacks_fingerprints(), self.fingerprints.first_mut()) {
            // During an upgrade, an older notary may have read one share.
            (true, _) => self.fingerprints.clear(),
            (false, Some(sum)) => *sum = other.fingerprints.iter().copied().fold(*sum, Fingerprint::plus),
            (false, None) => self.fingerprints.clone_from(&other.fingerprints),
        }
        match self.samples.first_mut() {
            _ if self.fingerprints.is_empty() => self.samples.clear(),
            Some(sample) => other.samples.iter().for_each(|other| sample.add(other)),
            None => self.samples.clone_from(&other.samples),
        }
        self.bytes += other.bytes;
        self.records += other.records;
        self.content_sum += other.content_sum;
        self.observed.add(&other.observed);
        self.sha256 = self.sha256.or(other.sha256);
    }
}

/// A summary as the ledger stores it, and as a receipt signs it.
#[derive(Serialize, Deserialize)]
#[serde(rename = "InputSummary")]
struct Stored {
    name: String,
    bytes: u64,
    records: u64,
    sha256: Digests,
}

/// The first two are encoded as the `Option` that was here before format 8. So a summary without fingerprints keeps its bytes.
#[derive(Serialize, Deserialize)]
enum Digests {
    None,
    Some(Sha256),
    WithFingerprints(Option<Sha256>, Vec<Fingerprint>),
    WithSamples(Option<Sha256>, Vec<Fingerprint>, Vec<ReadSample>),
}

impl Serialize for InputSummary {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let Self { name, bytes, records, sha256, fingerprints, samples, .. } = self.clone();
        let sha256 = if !samples.is_empty() {
            Digests::WithSamples(sha256, fingerprints, samples)
        } else if fingerprints.is_empty() {
            sha256.map_or(Digests::None, Digests::Some)
        } else {
            Digests::WithFingerprints(sha256, fingerprints)
        };
        Stored { name, bytes, records, sha256 }.serialize(to)
    }
}

impl<'de> Deserialize<'de> for InputSummary {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Self::deserialize(from);
        }
        let Stored { name, bytes, records, sha256 } = Stored::deserialize(from)?;
        let (sha256, fingerprints, samples) = match sha256 {
            Digests::None => (None, Vec::new(), Vec::new()),
            Digests::Some(sha256) => (Some(sha256), Vec::new(), Vec::new()),
            Digests::WithFingerprints(sha256, fingerprints) => (sha256, fingerprints, Vec::new()),
            Digests::WithSamples(sha256, fingerprints, samples) => (sha256, fingerprints, samples),
        };
        Ok(Self { name, bytes, records, sha256, fingerprints, samples, ..Self::default() })
    }
}
