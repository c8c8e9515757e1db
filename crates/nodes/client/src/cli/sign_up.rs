//! The operator's commands for the public page: describing the project, and deciding on requests for accounts.

use std::{collections::HashMap, net::IpAddr};

use assay_api::PendingRequest;
use assay_commitment::Hash;
use assay_protocol::{ProjectField, network_of};
use clap::builder::{PossibleValuesParser, TypedValueParser};

use super::{
    admin::find,
    output::{Printer, count},
    show,
};
use crate::Client;

#[derive(clap::Subcommand)]
pub enum ProjectCommand {
    /// Show how the project describes itself
    Show,
    /// Change what the public page and the workers' own pages say. It takes effect at once
    Set(ProjectEdit),
}

#[derive(Clone, clap::Args)]
#[group(id = "edit", required = true)]
pub struct ProjectEdit {
    /// The project's name
    #[arg(long, value_name = "TEXT")]
    name: Option<String>,
    /// What the project does, as plain text. A blank line starts a new paragraph
    #[arg(long, value_name = "TEXT")]
    description: Option<String>,
    /// The project's own site, or "" for none
    #[arg(long, value_name = "URL")]
    website: Option<String>,
    /// The folder with the release that volunteers should download, or "" for none
    #[arg(long, value_name = "URL")]
    releases: Option<String>,
    /// Whether the public page takes requests for accounts
    #[arg(long, value_name = "STATE")]
    #[arg(value_parser = PossibleValuesParser::new(["open", "closed"]).map(|state| state == "open"))]
    sign_up: Option<bool>,
}

impl ProjectCommand {
    pub(super) async fn run(self, client: &Client, output: Printer) -> anyhow::Result<()> {
        let project = match self {
            Self::Show => client.project().await?,
            Self::Set(edit) => {
                client.change_project(&edit.fields(), |old| edit.clone().applied_to(old)).await?
            }
        };
        output.print(&project, show::project(&project))
    }
}

impl ProjectEdit {
    fn fields(&self) -> Vec<ProjectField> {
        let given = [
            self.name.as_ref().map(|_| ProjectField::Name),
            self.description.as_ref().map(|_| ProjectField::Description),
            self.website.as_ref().map(|_| ProjectField::Website),
            self.releases.as_ref().map(|_| ProjectField::Releases),
            self.sign_up.map(|_| ProjectField::SignUpOpen),
        ];
        given.into_iter().flatten().collect()
    }

    fn applied_to(self, old: assay_protocol::Project) -> assay_protocol::Project {
        let url = |new: Option<String>, old| new.or(old).filter(|url| !url.is_empty());
        assay_protocol::Project {
            name: self.name.unwrap_or(old.name),
            description: self.description.unwrap_or(old.description),
            website: url(self.website, old.website),
            releases: url(self.releases, old.releases),
            sign_up_open: self.sign_up.unwrap_or(old.sign_up_open),
        }
    }
}

#[derive(clap::Subcommand)]
pub enum RequestCommand {
    /// List the pending requests for accounts, oldest first
    List,
    /// Give each applicant an account. They collect the invitation from the public page, by their own link
    ///
    /// Auditors are drawn by account, so one person must not get many. Therefore --all and --team skip
    /// requests from an address that already has --per-address accounts. A request that you name is always approved.
    Approve {
        #[command(flatten)]
        selection: RequestSelection,
        /// With --all or --team: the most accounts that one address may have been given, earlier ones included
        #[arg(long, value_name = "N", default_value_t = 1)]
        per_address: u32,
        /// Approve no more than this many, oldest first
        #[arg(long, value_name = "N")]
        limit: Option<usize>,
    },
    /// Forget requests. The applicants' links then say that they were declined
    Decline(RequestSelection),
}

/// Which requests a command is about.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct RequestSelection {
    /// Their ids, or the first few digits of each
    #[arg(value_name = "ID")]
    ids: Vec<String>,
    /// Every pending request
    #[arg(long)]
    all: bool,
    /// Those that came from this address
    #[arg(long, value_name = "ADDRESS")]
    from: Option<IpAddr>,
    /// Those that ask to join this team
    #[arg(long, value_name = "NAME")]
    team: Option<String>,
}

impl RequestCommand {
    pub(super) async fn run(self, client: &Client, output: Printer) -> anyhow::Result<()> {
        let pending = client.account_requests().await?;
        match self {
            Self::List => output.print(&pending, show::account_requests(&pending)),
            Self::Approve { selection, per_address, limit } => {
                let mut selected = selection.of(&pending)?;
                if selection.all || selection.team.is_some() {
                    keep_share_of_each_address(&mut selected, per_address);
                }
                selected.truncate(limit.unwrap_or(usize::MAX));
                let approved = client.approve_requests(&ids(&selected)).await?;
                output.print(&approved, show::approved_requests(&approved))
            }
            Self::Decline(selection) => {
                let ids = ids(&selection.of(&pending)?);
                client.decline_requests(&ids).await?;
                output.print(&ids, format!("Declined {}.", count(ids.len() as u64, "request")))
            }
        }
    }
}

impl RequestSelection {
    fn of<'a>(&self, pending: &'a [PendingRequest]) -> anyhow::Result<Vec<&'a PendingRequest>> {
        let named =
            self.ids.iter().map(|prefix| find("request", prefix, pending.iter().map(|request| request.id)));
        let named = named.collect::<anyhow::Result<Vec<_>>>()?;
        let is_selected = |request: &&PendingRequest| {
            self.all
                || named.contains(&request.id)
                || self.from.map(network_of) == Some(request.address)
                || (self.team.is_some() && self.team == request.team)
        };
        Ok(pending.iter().filter(is_selected).collect())
    }
}

/// Keeps the oldest requests from each address, until it would have `per_address` accounts.
fn keep_share_of_each_address(requests: &mut Vec<&PendingRequest>, per_address: u32) {
    let (selected, mut accounts) = (requests.len(), HashMap::new());
    requests.retain(|request| {
        let accounts = accounts.entry(request.address).or_insert(request.approved_from_address);
        *accounts += 1;
        *accounts <= per_address
    });
    if requests.len() < selected {
        let passed_over = count((selected - requests.len()) as u64, "request");
        eprintln!("Left {passed_over} pending, whose address has had its share. See --per-address.");
    }
}

fn ids(requests: &[&PendingRequest]) -> Vec<Hash> {
    requests.iter().map(|request| request.id).collect()
}
