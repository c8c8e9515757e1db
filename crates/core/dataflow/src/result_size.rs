//! How much room a job asks for its result.

use serde::{Deserialize, Serialize};

/// The size that a job's stored outputs are expected to have, in one copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ResultSize {
    /// The submitter's own figure. The job is admitted only with all of it.
    Given(u64),
    /// The program's guess, which errs on the high side. A store that could never grant it grants less.
    Estimated {
        /// The part that does not depend on the input.
        bytes: u64,
        /// The rest, as a share of the input's unpacked size.
        percent_of_input: u32,
    },
}

impl ResultSize {
    /// The size for an input of this many unpacked bytes.
    pub fn for_input(self, input_bytes: u64) -> u64 {
        match self {
            Self::Given(bytes) => bytes,
            Self::Estimated { bytes, percent_of_input } => {
                bytes.saturating_add(input_bytes.saturating_mul(percent_of_input.into()) / 100)
            }
        }
    }
}
