//! The reads with the lowest hashes: a bottom-k sketch.

use data_encoding::BASE64;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

const MARK_BITS: u32 = 15;
const IS_OF_UNIQUE_NAME: u64 = 1 << MARK_BITS;
const CHOICE_SHIFT: u32 = MARK_BITS + 1;
const NO_LIMIT: u64 = 1 << (u64::BITS - CHOICE_SHIFT);

/// One read. From the highest bit: the hash by which it was chosen, whether its name is unique, and its *mark*, which is a hash of some
/// of its bases, or 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key([u8; 8]);

impl Key {
    pub fn new(hash: u64, is_of_unique_name: bool, mark: Option<u64>) -> Self {
        let mark = mark.map_or(0, |hash| 1 + hash % (IS_OF_UNIQUE_NAME - 1));
        Self(
            (hash >> CHOICE_SHIFT << CHOICE_SHIFT | u64::from(is_of_unique_name) << MARK_BITS | mark)
                .to_be_bytes(),
        )
    }

    pub fn number(self) -> u64 {
        u64::from_be_bytes(self.0)
    }

    pub fn unmarked(self) -> Self {
        Self((self.number() - self.mark()).to_be_bytes())
    }

    pub fn choice(self) -> u64 {
        self.number() >> CHOICE_SHIFT
    }

    pub fn is_of_unique_name(self) -> bool {
        self.number() & IS_OF_UNIQUE_NAME != 0
    }

    pub fn mark(self) -> u64 {
        self.number() % IS_OF_UNIQUE_NAME
    }
}

/// The key of every read whose choice is below `limit`. A submitter may send any, which can mislead only that submitter's own checks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lowest {
    limit: u64,
    /// In order, once [`keep`](Self::keep) has been called.
    #[serde(serialize_with = "write_keys", deserialize_with = "read_keys")]
    pub keys: Vec<Key>,
}

impl Default for Lowest {
    fn default() -> Self {
        Self { limit: NO_LIMIT, keys: Vec::new() }
    }
}

impl Lowest {
    pub fn emptied(&self) -> Self {
        Self { keys: Vec::new(), ..*self }
    }

    #[inline(always)]
    pub fn wants(&self, hash: u64) -> bool {
        hash >> CHOICE_SHIFT < self.limit
    }

    /// Takes a key that it [wants](Self::wants), and of which it will keep `most`.
    pub fn push(&mut self, key: Key, most: usize) {
        self.keys.push(key);
        if self.keys.len() > most + most / 2 {
            self.keep(most);
        }
    }

    pub fn add(&mut self, other: &Self, most: usize) {
        self.limit = self.limit.min(other.limit);
        self.keys.extend(&other.keys);
        self.keep(most);
    }

    /// Reads of one choice stay or go together. So a file whose reads all have one name soon wants no more.
    pub fn keep(&mut self, most: usize) {
        self.keys.sort_by_key(|key| key.number());
        self.limit = self.keys.get(most).map_or(self.limit, |key| key.choice().min(self.limit));
        self.keys.truncate(self.keys.partition_point(|key| key.choice() < self.limit));
    }

    /// About how many reads it was chosen from.
    pub fn reads(&self) -> u64 {
        (self.keys.len() as u64).saturating_mul(NO_LIMIT) / self.limit.max(1)
    }

    pub fn has(&self, key: Key) -> bool {
        self.keys.binary_search(&key).is_ok()
    }

    pub fn chosen_as(&self, key: Key) -> &[Key] {
        let rest = &self.keys[self.keys.partition_point(|it| it.choice() < key.choice())..];
        &rest[..rest.iter().take_while(|it| it.choice() == key.choice()).count()]
    }

    pub fn by_choice(&self) -> impl Iterator<Item = &[Key]> {
        self.keys.chunk_by(|one, other| one.choice() == other.choice())
    }

    /// Whether only this read has its mark, or at most one read in 32.
    pub fn is_rarely_marked_as(&self, key: Key) -> bool {
        self.keys.iter().filter(|it| it.mark() == key.mark()).count() <= (self.keys.len() / 32).max(1)
    }

    /// The keys that `other` would have too, if its file had those reads.
    pub fn beside(&self, other: &Self) -> &[Key] {
        &self.keys[..self.keys.partition_point(|key| key.choice() < other.limit)]
    }

    /// Of those, the ones whose choice only one read has.
    pub fn singles_beside(&self, other: &Self) -> Vec<Key> {
        let singles = self.by_choice().filter(|keys| keys.len() == 1).map(|keys| keys[0]);
        singles.filter(|key| key.choice() < other.limit).collect()
    }
}

fn write_keys<S: Serializer>(keys: &[Key], to: S) -> Result<S::Ok, S::Error> {
    match to.is_human_readable() {
        true => BASE64.encode(&Vec::from_iter(keys.iter().flat_map(|key| key.0))).serialize(to),
        false => keys.serialize(to),
    }
}

fn read_keys<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Key>, D::Error> {
    if !from.is_human_readable() {
        return Vec::deserialize(from);
    }
    let bytes = BASE64.decode(String::deserialize(from)?.as_bytes()).map_err(D::Error::custom)?;
    Ok(bytes.as_chunks().0.iter().copied().map(Key).collect())
}
