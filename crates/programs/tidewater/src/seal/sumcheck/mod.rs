//! A prototype of a seal that reads no witness. `journal/seal-without-witness.md` has the argument, and the terms.
//!
//! It takes each reducer to be one cell, of at most 65,536 buckets, and needs AVX2 unless the portable vectors are chosen.

#![allow(dead_code)]

mod checker;
mod field;
pub mod gate;
mod key;
mod lies;
mod prover;
mod tally;
pub mod trials;
