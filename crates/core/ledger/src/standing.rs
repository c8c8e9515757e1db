//! Suspensions and withdrawn publications outlast a restore, unless they had been taken back.
//!
//! Each coordinator lists them beside its ledger, and [recalls](crate::Command::Recall) them to a ledger that has gone back. A
//! coordinator that was down has an old list. So the ledger counts pardons and publications, and the latest [`Standing`] wins,
//! in whatever order the lists come. A recalled result is only hidden: it is kept as long as a published one.

use assay_dataflow::JobId;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{Admin, Change, Command, Ledger, Outcome};

/// What can be barred, and admitted again.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Barrable {
    /// An account, which is suspended and pardoned.
    Account(String),
    /// A result or a study, which is unpublished and published.
    Result(JobId),
}

/// The state of a [`Barrable`]. A later one is greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Standing {
    admissions: u64,
    is_barred: bool,
}

impl Standing {
    /// The same, once it has been suspended or unpublished.
    pub fn barred(self) -> Self {
        Self { is_barred: true, ..self }
    }

    /// Barred until it is next admitted, whatever list turns up late: none has counted four billion more admissions.
    pub fn barred_over_any_list(self) -> Self {
        Self { admissions: self.admissions.saturating_add(1 << 32), is_barred: true }
    }
}

pub(crate) type Standings = OrdMap<Barrable, Record>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    /// How often it has been pardoned or published.
    admissions: u64,
    /// The cold start after which that last happened, by its term.
    admitted_after: Option<u64>,
    recalled: Option<Recalled>,
}

/// What a list has done, and a later list may take back.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Recalled {
    Hidden,
    /// With the pardon for it, which is refused after any later suspension or conviction.
    Suspended(Admin),
}

impl Ledger {
    /// The standing of all that has ever been barred, pardoned or published. Earlier formats than 6 have none.
    pub fn standings(&self) -> impl Iterator<Item = (Barrable, Standing)> {
        let suspended = self.members.accounts().filter(|(_, account)| account.suspended);
        let suspended = suspended.map(|(_, account)| Barrable::Account(account.name.clone()));
        // What was published before format 6 has no record.
        let published = self.with_publication().map(Barrable::Result);
        let uncounted = published.filter(|subject| !self.added.standings.contains_key(subject));
        let subjects = suspended.chain(uncounted).chain(self.added.standings.keys().cloned());
        subjects.filter_map(|subject| self.standing(&subject).map(|standing| (subject, standing)))
    }

    /// The command that brings the ledger up to the `listed` standing, if it is behind. No list lifts a bar of the ledger's own.
    pub fn due_recall(&self, subject: &Barrable, listed: Standing) -> Option<Command> {
        let own = self.standing(subject)?;
        // A backup from before a result's first publication must not hide it in a later backup.
        let was_never_published = own.is_barred
            && matches!(subject, Barrable::Result(_))
            && !self.added.standings.contains_key(subject);
        (listed > own && !was_never_published).then(|| Command::Recall(subject.clone(), listed))
    }

    fn standing(&self, subject: &Barrable) -> Option<Standing> {
        let is_barred = match subject {
            Barrable::Account(name) => self.members.account(self.members.find(name)?).suspended,
            Barrable::Result(id) if self.study(*id).is_some() => self.published_study(*id).is_none(),
            // It has been deleted. A list that missed its withdrawal would otherwise vouch for it for ever.
            Barrable::Result(id) if self.format() >= 9 && self.job(*id).is_none() => {
                self.added.standings.contains_key(subject).then_some(true)?
            }
            Barrable::Result(id) => self.own_page(self.job(*id)?.id).is_none(),
        };
        let admissions = self.added.standings.get(subject).map_or(0, |record| record.admissions);
        (self.format() >= 6).then_some(Standing { admissions, is_barred })
    }

    pub(crate) fn is_barred_by_list(&self, subject: &Barrable) -> bool {
        self.added.standings.get(subject).is_some_and(|record| record.recalled.is_some())
    }

    /// Notes a pardon or a publication.
    pub(crate) fn note_admission(&mut self, subject: Barrable) {
        if let Some(own) = self.standing(&subject) {
            let (admissions, admitted_after) =
                (own.admissions.saturating_add(1), Some(self.cold_start_term()));
            self.added.standings.insert(subject, Record { admissions, admitted_after, recalled: None });
        }
    }

    pub(crate) fn note_unpublished(&mut self, id: JobId) {
        if self.format() >= 6 {
            self.added.standings.entry(Barrable::Result(id)).or_default().recalled = None;
        }
        // From format 9 a record stays. It takes some tens of bytes, and only an operator can add one.
        if (6..9).contains(&self.format()) {
            let known =
                self.added.standings.clone().into_iter().filter(|(it, _)| self.standing(it).is_some());
            self.added.standings = known.collect();
        }
    }

    pub(crate) fn administer(&mut self, admin: Admin, changes: &mut Vec<Change>) -> Outcome {
        let pardoned = if let Admin::Pardon { account, .. } = &admin { Some(account.clone()) } else { None };
        let outcome = self.members.apply(admin, changes);
        if let Some(account) = pardoned.filter(|_| outcome == Outcome::Done) {
            self.note_admission(Barrable::Account(account));
        }
        outcome
    }

    pub(crate) fn recall(
        &mut self,
        subject: Barrable,
        listed: Standing,
        changes: &mut Vec<Change>,
    ) -> Outcome {
        if self.due_recall(&subject, listed).is_none() {
            return Outcome::Stale;
        }
        let mut record = self.added.standings.get(&subject).cloned().unwrap_or_default();
        let is_own_bar =
            record.recalled.is_none() && self.standing(&subject).is_some_and(|own| own.is_barred);
        record.admissions = listed.admissions;
        if record.admitted_after == Some(self.cold_start_term()) {
            // What has been ordered since the ledger went back is later than any list.
            record.admissions = listed.admissions.saturating_add(1);
        } else if is_own_bar {
            // It stays, and with this count it outranks the list, so that it outlasts the next restore too.
        } else if listed.is_barred || matches!(subject, Barrable::Result(id) if self.study(id).is_some()) {
            // A study that was published again since may have had this ledger's versions withdrawn in between.
            record.recalled.get_or_insert_with(|| self.bar(&subject, changes));
        } else if let Some(Recalled::Suspended(pardon)) = record.recalled.take() {
            self.members.apply(pardon, changes);
        }
        self.added.standings.insert(subject, record);
        Outcome::Done
    }

    fn bar(&mut self, subject: &Barrable, changes: &mut Vec<Change>) -> Recalled {
        let Barrable::Account(account) = subject.clone() else { return Recalled::Hidden };
        self.members.apply(Admin::Suspend { account: account.clone() }, changes);
        let suspended = self.members.account(self.members.find(&account).expect("it has a standing"));
        let convictions = suspended.last_conviction.map_or(0, |last| last + 1);
        Recalled::Suspended(Admin::Pardon { account, convictions, suspensions: suspended.suspensions })
    }
}
