//! Whole members with real disks. All but `quic` run in virtual time, over a network that fails on demand.

mod faults;
mod harness;
mod members;
mod quic;
mod rejoin;
mod replication;
mod storage;
