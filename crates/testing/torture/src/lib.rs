//! Real processes under random faults, and a checker of what their clients saw.
//!
//! This crate was written from the promises, without reading the code that keeps them, and its clients and checker
//! use no other crate of the grid. They know the executable's commands, the HTTP API, `cluster.json` and
//! `lies.jsonl`. So they cannot inherit a mistake from what they check. Only the injection of faults borrows from the
//! grid: the store's layout on disk.
//!
//! Its three parts meet only in the `record`: `clients` use the grid and write down all that they send and get
//! back, `faults` injects failures and writes them down, and `check` holds the record against each promise. The first and the
//! last also work alone, against a grid on other machines.

#![warn(missing_docs)]

mod check;
pub mod cli;
mod clients;
pub mod disk;
mod faults;
mod grid;
mod inputs;
mod lab;
mod network;
mod options;
mod record;
mod run;
mod sockets;
mod summary;
