//! Tally keys, and tallies at rest.
//!
//! A tally is a sum, so a few leaked ones are enough to forge a reducer's table, and they are as secret as the key. Keys
//! are derived from the grid's tally secret when needed, and never stored.
//!
//! Tallies reach the store only encrypted, under a key of their own that depends on the job, the round and the subject.
//! So one cannot be read there, altered, or passed off as another.

use assay_commitment::{Hash, Root};
use assay_dataflow::{ContentSum, JobId, PartContents, TaskId};
use assay_program::{Tally, TallyKey};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305, aead::Aead};
use serde::Serialize;

use crate::TallySecret;

const NONCE_BYTES: usize = 24;
/// A part's contents follow its tallies. They are shorter than one, so a reader that wants only tallies passes over them.
const CONTENTS_BYTES: usize = 24;
const _: () = assert!(CONTENTS_BYTES < Tally::BYTES);

/// One job's keys in one tally round. If a seal breaks and nobody is found to have lied, a notary's own tally may be
/// wrong. The ledger then begins a second round, in which everything is tallied again under new keys.
#[derive(Clone)]
pub(crate) struct TallyKeys {
    pub job: JobId,
    pub round: u8,
    secret: [u8; 32],
}

/// What a list of tallies is about. Proven bytes *imply* a tally for each task downstream, and a task's output must
/// tally to the sum of all that is implied for it.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) enum Subject {
    /// What an input part implies for each of the `width` tasks of the first sealed stage. The program and
    /// the width are named too, so that tallies made for a draft cannot serve a pipeline that differs from it.
    Part { part: Hash, program: Hash, width: u32 },
    /// What a task's output, once its seal holds, implies for each of its consumers, under this
    /// [plan](crate::job::RunningJob::plan).
    Implied { task: TaskId, plan: Hash },
    /// What each split of a [group](crate::tally_groups) implies for each task of the first sealed stage.
    GroupRows(Hash),
    /// What they imply together.
    GroupSum(Hash),
}

impl TallyKeys {
    pub fn new(secret: &TallySecret, job: JobId, round: u8) -> Self {
        Self { job, round, secret: derive(&secret.0.0, "assay tally round", &(job, round)) }
    }

    pub fn tally_key(&self) -> TallyKey {
        let derived = derive(&self.secret, "assay tally key", &());
        TallyKey::new(*derived.first_chunk().expect("16 of 32 bytes"))
    }

    /// The secret seed that chooses which pieces of an output are spot-checked. It is the same on every notary and at
    /// every try, so a mapper cannot get a new draw by stalling.
    pub fn spot_check_seed(&self, root: Root) -> [u8; 32] {
        derive(&self.secret, "assay spot check", &root)
    }

    /// The subject's name in the store. It depends on the secret, so a notary that was given the wrong one
    /// cannot overwrite the others' tallies.
    pub fn name(&self, subject: Subject) -> Hash {
        Hash(derive(&self.secret, "assay tally name", &subject))
    }

    pub fn encrypt(&self, subject: Subject, tallies: &[Tally], contents: Option<PartContents>) -> Vec<u8> {
        let mut clear: Vec<_> = tallies.iter().flat_map(|tally| tally.to_secret_bytes()).collect();
        if let Some(PartContents { unpacked_bytes, sum }) = contents {
            clear.extend(unpacked_bytes.to_le_bytes().into_iter().chain(sum.0.to_le_bytes()));
        }
        let nonce: [u8; NONCE_BYTES] = rand::random();
        let ciphertext = self.cipher(subject).encrypt(&nonce.into(), &clear[..]);
        [&nonce[..], &ciphertext.expect("tallies are far below the cipher's limit")].concat()
    }

    pub fn decrypt(&self, subject: Subject, stored: &[u8]) -> Option<Vec<Tally>> {
        let clear = self.open(subject, stored)?;
        Some(clear.as_chunks().0.iter().copied().map(Tally::from_secret_bytes).collect())
    }

    /// The contents that were saved with a part's tallies. A release before 0.9.0 saved none.
    pub fn decrypt_contents(&self, subject: Subject, stored: &[u8]) -> Option<PartContents> {
        let clear = self.open(subject, stored)?;
        let (unpacked_bytes, sum) = clear.as_chunks::<{ Tally::BYTES }>().1.split_first_chunk()?;
        let sum = ContentSum(u128::from_le_bytes(sum.try_into().ok()?));
        Some(PartContents { unpacked_bytes: u64::from_le_bytes(*unpacked_bytes), sum })
    }

    fn open(&self, subject: Subject, stored: &[u8]) -> Option<Vec<u8>> {
        let (nonce, ciphertext) = stored.split_first_chunk::<NONCE_BYTES>()?;
        self.cipher(subject).decrypt(nonce.into(), ciphertext).ok()
    }

    fn cipher(&self, subject: Subject) -> XChaCha20Poly1305 {
        XChaCha20Poly1305::new(&derive(&self.secret, "assay tallies at rest", &subject).into())
    }
}

fn derive(secret: &[u8; 32], purpose: &str, context: &impl Serialize) -> [u8; 32] {
    blake3::keyed_hash(secret, &Hash::of_value(purpose, context).0).into()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    const SUBJECT: Subject = Subject::Implied { task: TaskId::new(1, 0), plan: Hash([0; 32]) };

    fn tally_keys(secret: u8, job: u64, round: u8) -> TallyKeys {
        TallyKeys::new(&TallySecret(Hash([secret; 32])), JobId(job), round)
    }

    fn others() -> [TallyKeys; 3] {
        [tally_keys(1, 0, 0), tally_keys(0, 1, 0), tally_keys(0, 0, 1)]
    }

    #[test]
    fn every_grid_job_and_round_has_its_own_key_and_all_notaries_agree_on_it() {
        let key = |tally_keys: TallyKeys| *tally_keys.tally_key().secret();
        let keys: BTreeSet<_> =
            others().into_iter().chain([tally_keys(0, 0, 0), tally_keys(0, 0, 0)]).map(key).collect();
        assert_eq!(keys.len(), 4);
    }

    #[test]
    fn tallies_open_only_for_the_job_round_and_subject_that_they_were_saved_for() {
        let tallies = vec![Tally::from_secret_bytes([7; Tally::BYTES]); 3];
        let stored = tally_keys(0, 0, 0).encrypt(SUBJECT, &tallies, None);
        assert!(tally_keys(0, 0, 0).decrypt(SUBJECT, &stored) == Some(tallies));
        assert!(others().iter().all(|other| other.decrypt(SUBJECT, &stored).is_none()));
        for (index, plan) in [(1, 0), (0, 1)] {
            let other = Subject::Implied { task: TaskId::new(1, index), plan: Hash([plan; 32]) };
            assert!(tally_keys(0, 0, 0).decrypt(other, &stored).is_none());
        }
    }

    #[test]
    fn contents_are_kept_behind_tallies_without_changing_them() {
        let (keys, tallies) = (tally_keys(0, 0, 0), vec![Tally::from_secret_bytes([7; Tally::BYTES]); 3]);
        for contents in [None, Some(PartContents { unpacked_bytes: 9, sum: ContentSum(u128::MAX - 1) })] {
            let stored = keys.encrypt(SUBJECT, &tallies, contents);
            assert!(keys.decrypt(SUBJECT, &stored) == Some(tallies.clone()));
            assert_eq!(keys.decrypt_contents(SUBJECT, &stored), contents);
        }
    }

    proptest! {
        #[test]
        fn altered_or_invented_tallies_do_not_open(invented: Vec<u8>, at: usize) {
            let mut altered = tally_keys(0, 0, 0).encrypt(SUBJECT, &[Tally::default(); 2], None);
            let at = at % altered.len();
            altered[at] ^= 1;
            prop_assert!([invented, altered].iter().all(|stored| tally_keys(0, 0, 0).decrypt(SUBJECT, stored).is_none()));
        }
    }
}
