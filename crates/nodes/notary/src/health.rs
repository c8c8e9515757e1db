//! Whether a notary is ready, and whether it should take work at all.
//!
//! A notary whose disk has failed, that is far slower than the others, or that is cut off from the others or from their bucket, *withdraws*: it ends its session, so that its work
//! goes to other notaries.

use std::{collections::VecDeque, sync::atomic::Ordering::Relaxed, time::Duration};

use assay_api::{StoreHealth, notary::Health};
use assay_commitment::NodeId;
use assay_protocol::{Ask, Reply, Trouble};
use assay_store::{ShareHealth, Withdrawal};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::notary::Notary;

/// How often a notary looks at its health, to tell of a change or to act on it.
pub(crate) const RECONSIDER_EVERY: Duration = Duration::from_millis(250);
const LOOK_FOR_SPLIT_EVERY: Duration = Duration::from_secs(1);
/// In a split, the other side is taken for gone only once so many answers in a row have left it out.
const OFFLINE_AFTER_ANSWERS: usize = 6;
/// Time enough to get past one dead coordinator.
pub(crate) const ASK_TIMEOUT: Duration = Duration::from_secs(2);

impl Notary {
    /// A notary that is still catching up serves all the same, from the others' copies. It is "not ready" so that
    /// an operator who waits for it does not take away the disk that it is copying from.
    pub fn health(&self) -> Health {
        let (share, withdrawal) = (self.share_health(), self.store.withdrawal());
        let not_ready = match &withdrawal {
            Some(why) => Some(why.to_string()),
            None if !self.has_session.load(Relaxed) => {
                Some("it has no session with a coordinator".to_owned())
            }
            None if !self.signing_keys.are_known() => Some(crate::signing_keys::NOT_TOLD.to_owned()),
            None if !self.is_measured.load(Relaxed) => Some("it is measuring its disk".to_owned()),
            None if self.is_finishing_take_in.load(Relaxed) => {
                Some("it has yet to delete the stores that it has copied into the bucket".to_owned())
            }
            None => (!share.is_caught_up()).then(|| catching_up(&share)),
        };
        let store = StoreHealth {
            all_copies: share.is_complete() && not_ready.is_none(),
            missing_objects: share.missing_objects,
            missing_bytes: share.missing_bytes,
            lost_jobs: share.lost.len() as u64,
            format: self.store.format(),
            unread_disks: share.is_unread.into(),
        };
        Health {
            not_ready,
            store: store.unless_lost(),
            revision: self.revision,
            revision_id: self.revision_id,
        }
    }

    /// The alerts for what has no copy left.
    fn losses(&self) -> Vec<Trouble> {
        let ShareHealth { lost, lost_input, lost_while_running, .. } = self.share_health();
        let not_only_input = lost.keys().filter(|job| lost_input.get(job) != lost.get(job));
        let (running, ended) = not_only_input.partition(|job| lost_while_running.contains(job));
        let alerts = |jobs: Vec<_>, alert: fn(Vec<_>) -> Trouble| {
            Vec::from_iter(jobs.chunks(Trouble::JOBS_MAX).map(|jobs| alert(jobs.into())))
        };
        [
            alerts(ended, Trouble::Lost),
            alerts(running, Trouble::LostWhileRunning),
            alerts(lost_input.into_keys().collect(), Trouble::LostInput),
        ]
        .concat()
    }

    /// What a store lacks is no loss if the grid has left that store, which only a coordinator can tell.
    fn share_health(&self) -> ShareHealth {
        let mut share = self.store.health();
        if !self.signing_keys.are_known() || self.store.withdrawal() == Some(Withdrawal::StoreLeft) {
            share.lost.clear();
            share.is_confirmed = false;
        }
        share
    }

    /// Keeps the coordinators told of what is wrong, so that the dashboard and jobs' statuses show it. It never returns,
    /// and sends nothing while all is well.
    pub async fn keep_reporting_troubles(&self) {
        let (mut was_ready, mut next_repeat) = (true, Instant::now());
        loop {
            let mut why = self.health().not_ready;
            why.iter_mut().for_each(|why| why.truncate(why.floor_char_boundary(Trouble::WHY_BYTES_MAX)));
            let has_changed = std::mem::replace(&mut was_ready, why.is_none()) != why.is_none();
            if has_changed || Instant::now() >= next_repeat {
                next_repeat = Instant::now() + Trouble::TOLD_EVERY;
                let readiness =
                    (has_changed || why.is_some()).then(|| Trouble::NotReady { notary: self.key.id(), why });
                let reports: Vec<_> = readiness
                    .into_iter()
                    .chain(self.losses())
                    .chain(self.forgotten.report())
                    .chain(self.store.is_unreached().then(|| Trouble::Unreached(self.key.id())))
                    .map(Ask::Note)
                    .collect();
                join_all(reports.iter().map(|reports| self.asker.tell_all(reports))).await;
            }
            sleep(RECONSIDER_EVERY).await;
        }
    }

    /// With four notaries, or six and more, each side of a split can have enough to save, and then neither can read all that a job needs.
    /// So the smaller side withdraws. It never returns, and asks nothing while every notary answers.
    pub async fn keep_looking_for_a_split(&self) {
        let mut lately = LatelyOnline::default();
        let mut lately_across = LatelyOnline::default();
        loop {
            sleep(LOOK_FOR_SPLIT_EVERY).await;
            let across = lately_across.with(self.notaries_that_miss_us_too(&lately).await);
            if !self.store.may_be_split() {
                lately = LatelyOnline::default();
                self.store.note_online(&[], &[]);
            } else if let Ok(Ok(Reply::NotariesOnline { online, draining, unreached })) =
                timeout(ASK_TIMEOUT, self.asker.ask(&Ask::NotariesOnline)).await
            {
                let mut online = lately.with(online);
                // Notaries whose ports are closed, or that are each alone, have sessions too, but make no other side.
                online.retain(|notary| !unreached.contains(notary));
                // So have frozen ones, until their leases end.
                let unheard = self.store.unheard();
                online.retain(|notary| !unheard.contains(notary) || across.contains(notary));
                self.store.note_online(&online, &draining);
            }
        }
    }

    /// Tells the coordinators whom this notary misses, and returns those that have said the same of it. Those that are
    /// known to be offline are left out, or each dead notary would cost the coordinators a request a second from every other.
    async fn notaries_that_miss_us_too(&self, lately: &LatelyOnline) -> Vec<NodeId> {
        let if_mutual = async |other| {
            let replies = self.asker.ask_each(&Ask::Misses(other)).await;
            replies.contains(&Some(Reply::Misses { is_mutual: true })).then_some(other)
        };
        let missed = self.store.missed().into_iter().filter(|other| lately.may_have(other));
        join_all(missed.map(if_mutual)).await.into_iter().flatten().collect()
    }

    /// Waits until this notary's work would be better left to the others, and returns why.
    pub async fn until_should_withdraw(&self) -> Withdrawal {
        loop {
            let why = self.store.until_withdrawn(|_| true).await;
            if self.should_withdraw(&why).await {
                return why;
            }
            sleep(RECONSIDER_EVERY).await;
        }
    }

    /// Waits until a notary that has withdrawn can take work again.
    pub async fn until_may_rejoin(&self) {
        while let Some(why) = self.store.withdrawal()
            && self.should_withdraw(&why).await
        {
            sleep(RECONSIDER_EVERY).await;
        }
    }

    /// A notary that reaches no other may be cut off, or may be the last one alive. The coordinators know which. The
    /// last one keeps its session: it still serves what it holds, and its failures tell users what their jobs wait for.
    async fn should_withdraw(&self, why: &Withdrawal) -> bool {
        if *why != Withdrawal::CutOff {
            return true;
        }
        let Ok(Ok(Reply::NotariesOnline { online, .. })) =
            timeout(ASK_TIMEOUT, self.asker.ask(&Ask::NotariesOnline)).await
        else {
            return true;
        };
        let (_, needed) = self.store.reach();
        online.iter().filter(|&&notary| notary != self.key.id()).count() >= needed
    }
}

/// The coordinators' latest answers to who is online. Just after one of them has failed, they list only those that have come back.
#[derive(Default)]
struct LatelyOnline(VecDeque<Vec<NodeId>>);

impl LatelyOnline {
    fn may_have(&self, notary: &NodeId) -> bool {
        self.0.is_empty() || self.0.iter().any(|online| online.contains(notary))
    }

    /// Adds an answer, and returns who is in any of those that are kept.
    fn with(&mut self, online: Vec<NodeId>) -> Vec<NodeId> {
        self.0.push_front(online);
        self.0.truncate(OFFLINE_AFTER_ANSWERS);
        self.0.iter().flatten().copied().collect()
    }
}

fn catching_up(share: &ShareHealth) -> String {
    let progress = match share.missing_objects {
        0 => "checking which copies it lacks".to_owned(),
        objects => {
            format!("catching up: {:.1} MB in {objects} objects to copy", share.missing_bytes as f64 / 1e6)
        }
    };
    share.obstacle.iter().fold(progress, |progress, obstacle| format!("{progress} ({obstacle})"))
}

#[test]
fn the_other_side_outlasts_a_change_of_leader_but_not_its_own_end() {
    let (mut lately, other) =
        (LatelyOnline::default(), assay_commitment::SecretKey::from_bytes([1; 32]).id());
    lately.with(vec![other]);
    assert_eq!(lately.with(Vec::new()), [other]);
    assert!((0..OFFLINE_AFTER_ANSWERS).any(|_| lately.with(Vec::new()).is_empty()));
}
