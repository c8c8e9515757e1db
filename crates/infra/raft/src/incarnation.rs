//! Members of different [incarnations](Incarnation) refuse each other.
//!
//! To the recovery protocol, a member that refuses is absent. So the restored members wait for one that has kept a newer log, and
//! neither side's files change, until the operator empties it.

mod serve;

use std::sync::Mutex;

use assay_https::OwnIncarnation;

use crate::{MemberHealth, recovery::MemberSet};

/// This member's incarnation, and who has another.
pub struct Incarnations {
    pub own: OwnIncarnation,
    /// Those whose latest request was from another.
    others: Mutex<MemberSet>,
    joining: tokio::sync::Mutex<()>,
}

impl Incarnations {
    pub fn new(own: OwnIncarnation) -> Self {
        Self { own, others: Mutex::default(), joining: Default::default() }
    }

    /// What to tell the operator, if any member is of another.
    pub fn conflict(&self) -> Option<MemberHealth> {
        let others = Vec::from_iter(self.others.lock().unwrap().iter());
        let ours = self.own.get().filter(|_| !others.is_empty())?.clone();
        Some(MemberHealth::OtherIncarnation { ours, others })
    }
}
