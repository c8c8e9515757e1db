//! Whole members with real disks. All but `https` run in virtual time, over a network that fails on demand.

mod epochs;
mod faults;
mod forces;
mod harness;
mod history;
mod https;
mod leaders;
mod members;
mod rejoin;
mod replacement;
mod replication;
mod storage;
