//! Whole members with real disks. All but `https` run in virtual time, over a network that fails on demand.

mod faults;
mod harness;
mod https;
mod members;
mod rejoin;
mod replication;
mod storage;
