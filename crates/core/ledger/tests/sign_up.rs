//! The queue of requests for accounts, against strangers who want to fill it or to take another's account.

use std::net::{IpAddr, Ipv4Addr};

use assay_commitment::{Hash, NodeId};
use assay_ledger::{AccountRequest, Admin, Command, Ledger, Outcome, Refusal, SignUp};
use assay_protocol::Project;

const NETWORK_IS_FULL: Outcome = Outcome::Refused(Refusal::TooManyRequestsFromNetwork);

#[derive(Default)]
struct Grid {
    ledger: Ledger,
    requests: u32,
}

fn id(number: u32) -> Hash {
    Hash::of(&number.to_le_bytes())
}

fn address(text: &str) -> IpAddr {
    text.parse().unwrap()
}

impl Grid {
    fn apply(&mut self, command: Command) -> Outcome {
        self.ledger.apply(command, &mut Vec::new())
    }

    /// Requests are numbered from 1.
    fn request(&mut self, name: &str, address: IpAddr) -> Outcome {
        self.requests += 1;
        let (team, note) = (Some("t".repeat(48)), "n".repeat(200));
        let request = AccountRequest { name: name.into(), team, note, address, at: 1_800_000_000 };
        self.apply(Command::SignUp(SignUp::Request(id(self.requests), Box::new(request))))
    }

    /// Sends a request from each address, and counts those that are taken.
    fn flood(&mut self, addresses: impl IntoIterator<Item = IpAddr>) -> usize {
        addresses.into_iter().filter(|&from| self.request(&"a".repeat(48), from) == Outcome::Done).count()
    }

    fn account_name(&self, invitation: Hash) -> Result<&str, Refusal> {
        let members = self.ledger.members();
        let account = members.would_admit(NodeId::from_bytes([1; 32]), &invitation, 0)?;
        Ok(&members.account(account).name)
    }
}

#[test]
fn one_address_or_provider_cannot_crowd_out_other_applicants() {
    let mut grid = Grid::default();
    assert_eq!(grid.flood([address("192.0.2.1"); 1000]), 20);
    assert_eq!(grid.request("neighbour", address("192.0.2.2")), Outcome::Done);

    assert_eq!(grid.flood((0..2000).map(|site| address(&format!("2001:db8:{site:x}::")))), 500);
    assert_eq!(grid.request("same provider", address("2001:db8:ffff::")), NETWORK_IS_FULL);
    assert_eq!(grid.request("next provider", address("2001:db9::")), Outcome::Done);

    assert_eq!(grid.flood((0..2000).map(|host| Ipv4Addr::from_bits(0x0a01_0000 + 30 * host).into())), 500);
    assert_eq!(grid.request("next provider", address("10.2.0.0")), Outcome::Done);

    assert_eq!(grid.request("late", address("192.0.2.1")), NETWORK_IS_FULL);
    grid.apply(Command::SignUp(SignUp::Decline(vec![id(1)])));
    assert_eq!(grid.request("late", address("192.0.2.1")), Outcome::Done);
}

#[test]
fn strangers_at_any_number_of_addresses_add_a_bounded_size_and_displace_nobody() {
    let mut grid = Grid::default();
    grid.request("first", address("192.0.2.1"));
    assert_eq!(grid.flood((0..40_000).map(|provider| Ipv4Addr::from_bits(provider << 16).into())), 24_999);
    assert!(grid.ledger.knows_request(&id(1)));
    let bytes = postcard::to_stdvec(&grid.ledger).unwrap().len();
    assert!(bytes < 11_000_000, "{bytes}");
}

#[test]
fn a_request_admits_nobody_until_approved_and_never_to_anothers_account() {
    let mut grid = Grid::default();
    for (number, account) in [(100, "ada"), (101, "ada#2")] {
        grid.apply(Command::Admin(Admin::Invite {
            invitation: id(number),
            account: account.into(),
            expires: None,
        }));
    }
    grid.flood([address("192.0.2.1")]);
    grid.request("ada", address("192.0.2.1"));
    assert_eq!(grid.account_name(id(2)), Err(Refusal::UnknownInvitation));
    assert_eq!(grid.ledger.account_requests().pending().len(), 2);

    grid.apply(Command::SignUp(SignUp::Decline(vec![id(1)])));
    for _ in 0..2 {
        grid.apply(Command::SignUp(SignUp::Approve(vec![id(1), id(2)])));
    }
    assert_eq!(grid.account_name(id(1)), Err(Refusal::UnknownInvitation));
    assert_eq!(grid.account_name(id(2)), Ok("ada#2#2"));
    assert_eq!(grid.ledger.members().accounts().count(), 3);
    let approved = |from| grid.ledger.account_requests().approved_from(address(from));
    assert_eq!(["192.0.2.1", "192.0.2.2"].map(approved), [1, 0]);

    // A copy of the request that was delayed until after its approval.
    grid.requests = 1;
    assert_eq!(grid.request("ada", address("192.0.2.1")), Outcome::Done);
    assert!(grid.ledger.account_requests().pending().is_empty());
}

#[test]
fn a_closed_sign_up_takes_no_request() {
    let mut grid = Grid::default();
    grid.apply(Command::SetProject(Box::new(Project { sign_up_open: false, ..Project::default() })));
    assert_eq!(grid.request("ada", address("192.0.2.1")), Outcome::Refused(Refusal::SignUpClosed));
}
