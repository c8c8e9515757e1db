//! Who may take part: volunteers' accounts, their invitations and workers, and clients' tokens.
//!
//! A worker's key costs nothing to make, so nothing that matters is decided by key. The operator admits *accounts*.

use std::collections::BTreeSet;

use assay_commitment::{Hash, NodeId};
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use crate::{Change, Contribution, Outcome, Refusal, UnixTime, job::Earned};

/// Keeps one account from filling the ledger with identities: 10,000 take under a megabyte.
const WORKERS_PER_INVITATION_MAX: u32 = 10_000;

/// An account's number. Accounts are numbered from 0, and never removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AccountId(pub u32);

/// A volunteer whom the operator has admitted, with any number of workers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Account {
    /// Unique within the grid.
    pub name: String,
    /// Whether its workers are refused, after a conviction or on the operator's order.
    pub suspended: bool,
    pub(crate) last_conviction: Option<usize>,
    /// How many workers have ever enrolled in it.
    pub workers: u32,
    /// How many of its runs gave an output that went into a finalized result.
    pub proven_tasks: u64,
    /// The total size of those outputs.
    pub proven_bytes: u64,
    /// Its credit: what its work on finalized results was worth. Each [`Contribution`] adds to it.
    pub points: u64,
    /// The latest timing of any of its workers.
    pub uplink: Option<UplinkTiming>,
    /// The team that its credit also counts for, if any.
    pub team: Option<String>,
    /// Whether the public page leaves out its name.
    pub anonymous: bool,
    /// How often the operator has suspended it.
    pub suspensions: u32,
    /// Whether its latest suspension was the operator's, and not a conviction's.
    suspended_by_operator: bool,
}

/// How fast a worker uploaded to a notary. It steers work, and no result depends on it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct UplinkTiming {
    /// The worker that was timed.
    pub worker: NodeId,
    /// Of payload.
    pub bytes_per_second: u64,
    /// When it was timed.
    pub at: UnixTime,
}

impl Account {
    /// Refuses an account that is suspended, and says by whom.
    fn check_standing(&self) -> Result<(), Refusal> {
        match (self.suspended, self.suspended_by_operator) {
            (false, _) => Ok(()),
            (true, false) => Err(Refusal::Suspended),
            (true, true) => Err(Refusal::SuspendedByOperator),
        }
    }
}

/// What the ledger keeps of an invitation. It never has the secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InvitationRecord {
    /// Its place among all invitations, from 1. The ledger gives it, so a thief cannot make one look older than it is.
    pub number: u32,
    /// The account that workers join with it.
    pub account: AccountId,
    /// It admits no new worker after this. Those already enrolled stay.
    pub expires: Option<UnixTime>,
    /// Whether the operator has revoked it, which also turns away the workers that it admitted.
    pub revoked: bool,
    /// How many workers it has admitted.
    pub workers: u32,
}

/// What a token allows. Each scope includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Scope {
    /// Watching jobs and the grid, and fetching results.
    Read,
    /// Submitting jobs, and changing one's own.
    Submit,
    /// Everything.
    Admin,
}

/// What the ledger keeps of a client's token. It never has the secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Token {
    /// Identifies the submitter. Tokens with one name share their jobs and their quota.
    pub name: String,
    /// What it allows.
    pub scope: Scope,
    /// Whether the operator has revoked it. That cannot be undone.
    pub revoked: bool,
    /// The hash of the root token under which it was issued. It is void under any other.
    pub root: Hash,
}

/// What an operator can do. Invitations and tokens are named by `Hash::of` their secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Admin {
    /// Issues an invitation. It creates the account too, if the name is new.
    Invite {
        /// The hash of the invitation's secret.
        invitation: Hash,
        /// The account's name.
        account: String,
        /// When it stops admitting new workers, if ever.
        expires: Option<UnixTime>,
    },
    /// Turns away an invitation, and the workers that it admitted.
    RevokeInvitation(Hash),
    /// Lifts a suspension. The convictions stay on record.
    Pardon {
        /// The account's name.
        account: String,
        /// How many convictions the ledger held when the pardon was given. If it is delayed, it lifts no later one.
        convictions: usize,
        /// Likewise, the account's [`Account::suspensions`] at that time.
        suspensions: u32,
    },
    /// Issues a token. It does nothing if the token exists, even if it is revoked.
    IssueToken {
        /// The hash of the token's secret.
        token: Hash,
        /// As in [`Token::name`].
        name: String,
        /// What it allows.
        scope: Scope,
        /// As in [`Token::root`].
        root: Hash,
    },
    /// Refuses a token from now on.
    RevokeToken(Hash),
    /// Turns away the account's workers until a pardon. Unlike a conviction, it voids none of their work.
    Suspend {
        /// The account's name.
        account: String,
    },
    /// Changes those fields of an account that are given.
    EditAccount {
        /// The account's name.
        account: String,
        /// The new team. `Some(None)` takes the account out of its team.
        team: Option<Option<String>>,
        /// Whether the public page is to leave out the name.
        anonymous: Option<bool>,
    },
}

/// Everybody who may use the grid or work for it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Members {
    accounts: Vector<Account>,
    by_name: OrdMap<String, AccountId>,
    invitations: OrdMap<Hash, InvitationRecord>,
    /// The invitation that each worker came with.
    workers: OrdMap<NodeId, Hash>,
    tokens: OrdMap<Hash, Token>,
}

impl Members {
    /// The account of a worker that may take part now.
    pub fn admit(&self, worker: NodeId) -> Result<AccountId, Refusal> {
        let invitation = self.workers.get(&worker).ok_or(Refusal::UnknownWorker)?;
        self.usable(invitation).map(|invitation| invitation.account)
    }

    /// The workers that have enrolled, and may not take part now, in order.
    pub fn barred_workers(&self) -> Vec<NodeId> {
        let unusable = BTreeSet::from_iter(self.invitations.keys().filter(|it| self.usable(it).is_err()));
        self.workers.iter().filter(|(_, it)| unusable.contains(it)).map(|(&worker, _)| worker).collect()
    }

    /// The account of a worker, admitted or not.
    pub fn account_of(&self, worker: NodeId) -> Option<AccountId> {
        self.workers.get(&worker).map(|invitation| self.invitations[invitation].account)
    }

    /// Whether the worker is a member, or could become one at `at` with the invitation that has this hash.
    ///
    /// A worker keeps its first account for life, so a fresh invitation does not let it escape a conviction.
    pub fn would_admit(&self, worker: NodeId, invitation: &Hash, at: UnixTime) -> Result<AccountId, Refusal> {
        match self.admit(worker) {
            Err(Refusal::UnknownWorker | Refusal::InvitationRevoked) => {}
            standing => return standing,
        }
        match self.account_offered(invitation, at)? {
            offered if self.account_of(worker).is_some_and(|first| first != offered) => {
                Err(Refusal::InvitationRevoked)
            }
            offered => Ok(offered),
        }
    }

    /// The account that a new worker would join at `at`, with the invitation that has this hash.
    pub fn account_offered(&self, invitation: &Hash, at: UnixTime) -> Result<AccountId, Refusal> {
        match self.usable(invitation)? {
            found if found.expires.is_some_and(|expires| expires <= at) => Err(Refusal::InvitationExpired),
            found if found.workers >= WORKERS_PER_INVITATION_MAX => Err(Refusal::InvitationSpent),
            found => Ok(found.account),
        }
    }

    /// The account with this id. It panics on an id that this ledger did not give out.
    pub fn account(&self, id: AccountId) -> &Account {
        &self.accounts[id.0 as usize]
    }

    /// The account that has this name.
    pub fn find(&self, name: &str) -> Option<AccountId> {
        self.by_name.get(name).copied()
    }

    /// Every account, oldest first.
    pub fn accounts(&self) -> impl Iterator<Item = (AccountId, &Account)> {
        (0..).map(AccountId).zip(&self.accounts)
    }

    /// Every invitation ever issued, by the hash of its secret.
    pub fn invitations(&self) -> &OrdMap<Hash, InvitationRecord> {
        &self.invitations
    }

    /// Every token ever issued, by the hash of its secret.
    pub fn tokens(&self) -> &OrdMap<Hash, Token> {
        &self.tokens
    }

    pub(crate) fn in_good_standing(&self, id: AccountId) -> bool {
        self.accounts.get(id.0 as usize).is_some_and(|account| !account.suspended)
    }

    fn usable(&self, invitation: &Hash) -> Result<&InvitationRecord, Refusal> {
        let found = self.invitations.get(invitation).ok_or(Refusal::UnknownInvitation)?;
        self.account(found.account).check_standing()?;
        if found.revoked { Err(Refusal::InvitationRevoked) } else { Ok(found) }
    }

    pub(crate) fn enroll(&mut self, worker: NodeId, invitation: Hash, at: UnixTime) -> Outcome {
        let account = match self.would_admit(worker, &invitation, at) {
            Ok(_) if self.admit(worker).is_ok() => return Outcome::Done,
            Ok(account) => account,
            Err(refusal) => return Outcome::Refused(refusal),
        };
        self.invitations[&invitation].workers += 1;
        if self.workers.insert(worker, invitation).is_none() {
            self.accounts[account.0 as usize].workers += 1;
        }
        Outcome::Done
    }

    pub(crate) fn apply(&mut self, admin: Admin, changes: &mut Vec<Change>) -> Outcome {
        match admin {
            Admin::Invite { invitation, account, expires } => {
                let account = self.find_or_create(account);
                self.invite(invitation, account, expires);
            }
            Admin::RevokeInvitation(invitation) => match self.invitations.get_mut(&invitation) {
                Some(found) => {
                    found.revoked = true;
                    changes.push(Change::Account(found.account));
                }
                None => return Outcome::Refused(Refusal::UnknownInvitation),
            },
            Admin::Pardon { account, convictions, suspensions } => match self.by_name.get(&account) {
                Some(&id) if self.account(id).last_conviction >= Some(convictions) => {
                    return Outcome::Refused(Refusal::Suspended);
                }
                Some(&id) if self.account(id).suspensions > suspensions => {
                    return Outcome::Refused(Refusal::SuspendedByOperator);
                }
                Some(id) => self.accounts[id.0 as usize].suspended = false,
                None => return Outcome::Refused(Refusal::UnknownAccount),
            },
            Admin::IssueToken { token, name, scope, root } => {
                self.tokens.entry(token).or_insert(Token { name, scope, revoked: false, root });
            }
            Admin::RevokeToken(token) => match self.tokens.get_mut(&token) {
                Some(found) => found.revoked = true,
                None => return Outcome::Refused(Refusal::UnknownToken),
            },
            Admin::Suspend { account } => {
                let Some(id) = self.find(&account) else { return Outcome::Refused(Refusal::UnknownAccount) };
                let account = &mut self.accounts[id.0 as usize];
                (account.suspended, account.suspended_by_operator) = (true, true);
                account.suspensions = account.suspensions.saturating_add(1);
                changes.push(Change::Account(id));
            }
            Admin::EditAccount { account, team, anonymous } => {
                let Some(id) = self.find(&account) else { return Outcome::Refused(Refusal::UnknownAccount) };
                let account = &mut self.accounts[id.0 as usize];
                account.team = team.unwrap_or(account.team.take());
                account.anonymous = anonymous.unwrap_or(account.anonymous);
            }
        }
        Outcome::Done
    }

    /// Invites a stranger to an account that is always new: asking for somebody else's name must not give their
    /// account.
    pub(crate) fn invite_newcomer(
        &mut self,
        invitation: Hash,
        mut name: String,
        team: Option<String>,
    ) -> AccountId {
        while self.by_name.contains_key(&name) {
            name = format!("{name}#{}", self.accounts.len());
        }
        let account = self.find_or_create(name);
        self.accounts[account.0 as usize].team = team;
        self.invite(invitation, account, None);
        account
    }

    fn invite(&mut self, invitation: Hash, account: AccountId, expires: Option<UnixTime>) {
        let number = self.invitations.len() as u32 + 1;
        self.invitations.entry(invitation).or_insert(InvitationRecord {
            number,
            account,
            expires,
            revoked: false,
            workers: 0,
        });
    }

    fn find_or_create(&mut self, name: String) -> AccountId {
        *self.by_name.entry(name.clone()).or_insert_with(|| {
            self.accounts.push_back(Account { name, ..Account::default() });
            AccountId(self.accounts.len() as u32 - 1)
        })
    }

    pub(crate) fn record_timing(&mut self, timing: UplinkTiming) -> Outcome {
        let Some(account) = self.account_of(timing.worker) else {
            return Outcome::Refused(Refusal::UnknownWorker);
        };
        self.accounts[account.0 as usize].uplink = Some(timing);
        Outcome::Done
    }

    pub(crate) fn suspend(&mut self, id: AccountId, conviction: usize) {
        let account = &mut self.accounts[id.0 as usize];
        (account.suspended, account.last_conviction) = (true, Some(conviction));
        account.suspended_by_operator = false;
    }

    pub(crate) fn credit(
        &mut self,
        earnings: &OrdMap<AccountId, Earned>,
        contributions: &[Contribution],
        add: fn(u64, u64) -> u64,
    ) {
        let mut accounts = self.accounts.focus_mut();
        for contribution in contributions {
            let account = accounts.index_mut(contribution.account.0 as usize);
            account.points = add(account.points, contribution.points);
        }
        for (id, earned) in earnings {
            let account = accounts.index_mut(id.0 as usize);
            account.proven_tasks += earned.tasks;
            account.proven_bytes = account.proven_bytes.saturating_add(earned.bytes);
        }
    }
}
