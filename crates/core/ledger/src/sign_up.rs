//! Requests for accounts, which wait here until the operator approves or declines them.
//!
//! This is the only part of the ledger that a stranger can write to, so it has three bounds: for one address, for one
//! provider, and in all. A request that is over a bound is refused. No request ever pushes out another.
//!
//! The grid sends no e-mail. Instead the applicant's browser draws a secret, and the request is named by its hash.
//! Approval makes that hash the id of an invitation, so the applicant has held the invitation's secret all along, and
//! the ledger never does.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use assay_commitment::Hash;
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Ledger, Outcome, Refusal, UnixTime};

/// A household or a small office.
const PENDING_PER_ADDRESS_MAX: usize = 20;
/// Many addresses from one provider are cheap: an IPv6 /32 holds 65,536 subscribers. It takes 50 providers to fill the
/// queue.
const PENDING_PER_PROVIDER_MAX: usize = 500;
/// A whole fleet may apply on one day. At under 450 bytes a request, that is 11 MB.
const PENDING_MAX: usize = 25_000;

/// What an applicant asked for. The coordinator has checked the text's length and characters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountRequest {
    /// The wanted name. If an account has it already, approval adds a number to it.
    pub name: String,
    /// The team to join, if any.
    pub team: Option<String>,
    /// For the operator's eyes only.
    pub note: String,
    /// Where it came from, as [`assay_protocol::network_of`] gives it.
    pub address: IpAddr,
    /// When the request was made.
    pub at: UnixTime,
}

/// A change to the queue of requests. Each request is named by the hash of its secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SignUp {
    /// Adds a request, if the queue has room for it.
    Request(Hash, Box<AccountRequest>),
    /// Gives each a new account, and an invitation to it. Those that are no longer pending are skipped.
    Approve(Vec<Hash>),
    /// Forgets them.
    Decline(Vec<Hash>),
}

/// The requests that are pending.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AccountRequests {
    pending: OrdMap<Hash, AccountRequest>,
    by_address: OrdSet<(IpAddr, Hash)>,
    /// How many requests from each address were ever approved. It does not say which accounts they became.
    approved: OrdMap<IpAddr, u32>,
}

impl AccountRequests {
    /// The requests that wait for the operator, by id.
    pub fn pending(&self) -> &OrdMap<Hash, AccountRequest> {
        &self.pending
    }

    /// How many accounts this address has been given already.
    pub fn approved_from(&self, address: IpAddr) -> u32 {
        self.approved.get(&address).copied().unwrap_or(0)
    }

    fn has_room_for(&self, address: IpAddr) -> Result<(), Refusal> {
        let pending_in =
            |(first, last)| self.by_address.range((first, Hash([0; 32]))..=(last, Hash([0xff; 32]))).count();
        if pending_in((address, address)) >= PENDING_PER_ADDRESS_MAX
            || pending_in(provider_of(address)) >= PENDING_PER_PROVIDER_MAX
        {
            return Err(Refusal::TooManyRequestsFromNetwork);
        }
        (self.pending.len() < PENDING_MAX).then_some(()).ok_or(Refusal::TooManyRequests)
    }

    fn remove(&mut self, id: Hash) -> Option<AccountRequest> {
        let request = self.pending.remove(&id)?;
        self.by_address.remove(&(request.address, id));
        Some(request)
    }
}

/// The first and last address of the IPv4 /16 or IPv6 /32 around an address.
fn provider_of(address: IpAddr) -> (IpAddr, IpAddr) {
    match address {
        IpAddr::V4(address) => {
            let hosts = Ipv4Addr::from_bits(u32::MAX >> 16);
            ((address & !hosts).into(), (address | hosts).into())
        }
        IpAddr::V6(address) => {
            let hosts = Ipv6Addr::from_bits(u128::MAX >> 32);
            ((address & !hosts).into(), (address | hosts).into())
        }
    }
}

impl Ledger {
    /// The queue of requests for accounts.
    pub fn account_requests(&self) -> &AccountRequests {
        &self.account_requests
    }

    /// Whether a request with this id is pending, or was approved.
    pub fn knows_request(&self, id: &Hash) -> bool {
        self.account_requests.pending.contains_key(id) || self.members.invitations().contains_key(id)
    }

    /// Whether a new request from this address would be taken.
    pub fn would_take_request(&self, address: IpAddr) -> Result<(), Refusal> {
        if !self.project.sign_up_open {
            return Err(Refusal::SignUpClosed);
        }
        self.account_requests.has_room_for(address)
    }

    pub(crate) fn sign_up(&mut self, command: SignUp) -> Outcome {
        match command {
            SignUp::Request(id, _) if self.knows_request(&id) => {}
            SignUp::Request(id, request) => {
                if let Err(refusal) = self.would_take_request(request.address) {
                    return Outcome::Refused(refusal);
                }
                self.account_requests.by_address.insert((request.address, id));
                self.account_requests.pending.insert(id, *request);
            }
            SignUp::Approve(ids) => ids.into_iter().for_each(|id| self.approve(id)),
            SignUp::Decline(ids) => ids.into_iter().for_each(|id| drop(self.account_requests.remove(id))),
        }
        Outcome::Done
    }

    fn approve(&mut self, id: Hash) {
        let Some(request) = self.account_requests.remove(id) else { return };
        *self.account_requests.approved.entry(request.address).or_default() += 1;
        let account = self.members.invite_newcomer(id, request.name, request.team);
        self.applicants.insert(account, id);
    }

    /// Refuses the name of an account that an applicant can still use. Anybody can ask for any name, and whoever is then
    /// invited to it would share that stranger's convictions.
    pub fn check_invitee(&self, name: &str) -> Result<(), Refusal> {
        let invitation = self.members.find(name).and_then(|account| self.applicants.get(&account));
        match invitation {
            Some(id) if !self.members.invitations()[id].revoked => {
                Err(Refusal::ApplicantsAccount(name.into()))
            }
            _ => Ok(()),
        }
    }

    /// Format 2 did not record which accounts were asked for. If any was, it may be each whose first invitation never expires.
    pub(crate) fn migrate_applicants(&self) -> OrdMap<AccountId, Hash> {
        let mut invitations: Vec<_> = self.members.invitations().iter().collect();
        invitations.sort_by_key(|(_, invitation)| invitation.number);
        let (mut seen, has_applicants) = (OrdSet::new(), !self.account_requests.approved.is_empty());
        invitations
            .retain(|(_, it)| seen.insert(it.account).is_none() && it.expires.is_none() && has_applicants);
        invitations.into_iter().map(|(&id, invitation)| (invitation.account, id)).collect()
    }
}
