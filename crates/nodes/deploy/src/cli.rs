//! `assay init`, and the commands that change a grid afterwards.

use std::path::PathBuf;

use crate::{
    Grid, Node, Secret,
    backup::BackupHost,
    folder::{OperatorFolder, folder_of},
    host::Host,
    install::CheckInstall,
    restore::Restore,
};

/// Prints a line of advice. The change itself has been made by then, so a reader that has gone, as in
/// `assay init ... | head -1`, is no failure. `println!` would panic.
macro_rules! advise {
    ($($text:tt)*) => {
        _ = std::io::Write::write_fmt(&mut std::io::stdout(), format_args!("{}\n", format_args!($($text)*)))
    };
}

/// The commands that create and change a grid.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a grid: write the keys, certificates, configuration and services of its 1, 3 or 5 hosts
    Init(Init),
    /// Rewrite the hosts' folders after an edit to grid.toml
    Reconfigure {
        /// Accept a change to `[store]` or a `dir` in grid.toml, although nothing moves what is stored
        #[arg(long)]
        forget_store: bool,
        /// The operator's folder.
        #[command(flatten)]
        dir: Dir,
    },
    /// Replace a dead host with a new one
    ReplaceHost(ReplaceHost),
    /// Add hosts to a running grid, each with a coordinator and a notary
    AddHost {
        /// Each as NAME, IP or NAME=IP, and then @SITE if it shares one
        #[arg(required = true, value_name = "HOST")]
        hosts: Vec<Host>,
        /// Give them no coordinator
        #[arg(long)]
        notary_only: bool,
        /// The operator's folder.
        #[command(flatten)]
        dir: Dir,
    },
    /// Begin to retire hosts that still run: their coordinators stop voting, and the other hosts copy their data
    DrainHost {
        /// The hosts, by the names of their folders
        #[arg(required = true, value_name = "HOST")]
        hosts: Vec<String>,
        /// The operator's folder.
        #[command(flatten)]
        dir: Dir,
    },
    /// Finish retiring the drained hosts. It asks the grid, and refuses while anything depends on them
    RemoveDrained(Dir),
    /// Begin to replace a secret: every host is to learn the new one, and none uses it yet
    Rotate {
        /// Which secret
        secret: Secret,
        /// The operator's folder.
        #[command(flatten)]
        dir: Dir,
    },
    /// Put new secrets to use. It asks the grid, and refuses while a host that is up lacks them
    FinishRotation(Dir),
    /// Replace the grid's certificate authority and every host's certificate, after a theft of either
    ReplaceAuthority(Dir),
    /// Save this host's ledger and store while they run, after `assay cluster begin-backup`
    BackupHost(BackupHost),
    /// Put a backup in place of this stopped host's ledger and store, which are kept
    Restore(Restore),
    /// For install.sh: refuse a host's folder that would undo a change, or leave data behind
    #[command(hide = true)]
    CheckInstall(CheckInstall),
}

/// Where the operator's folder is.
#[derive(clap::Args)]
pub struct Dir {
    /// The folder that `assay init` wrote
    #[arg(long, default_value = "grid")]
    dir: PathBuf,
}

/// The arguments of `assay init`.
#[derive(clap::Args)]
pub struct Init {
    /// Public machines, each as NAME, IP or NAME=IP. With three, any one may fail, and with five, any two.
    /// Add @SITE to those that share a network and its link to the internet
    #[arg(required = true, value_name = "HOST")]
    hosts: Vec<Host>,
    /// What a site's link carries each way, in Mbit/s
    #[arg(long, value_name = "SITE=MBIT", value_parser = site_link)]
    site_link: Vec<(String, f64)>,
    /// The folder to write. Keep it safe: it holds every secret of the grid
    #[arg(long, default_value = "grid")]
    dir: PathBuf,
    /// The first of four ports: for clients, the notary (two), and the other coordinators
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1024..65533))]
    port: u16,
    /// The TCP port at which workers reach the coordinators. The public page can have it too
    #[arg(long, default_value_t = 443, value_parser = clap::value_parser!(u16).range(1..))]
    worker_port: u16,
}

fn site_link(text: &str) -> Result<(String, f64), &'static str> {
    let link = text.split_once('=').and_then(|(site, mbit)| Some((site.to_owned(), mbit.parse().ok()?)));
    link.ok_or("expected SITE=MBIT, as in paris=10000")
}

/// The arguments of `assay replace-host`.
#[derive(clap::Args)]
pub struct ReplaceHost {
    /// The dead host, by the name of its folder
    old: String,
    /// The new host, as NAME, IP or NAME=IP, and then @SITE if it is not at the old host's site
    new: Host,
    /// The folder that `assay init` wrote
    #[arg(long, default_value = "grid")]
    dir: PathBuf,
}

/// Runs a command, and prints what the operator must do next.
pub async fn run(command: Command) -> anyhow::Result<()> {
    if let Some(dir) = command.dir() {
        finish_interrupted(&Dir { dir: dir.clone() })?;
    }
    match command {
        Command::Init(init) => init.run()?,
        Command::CheckInstall(check) => check.run()?,
        Command::Reconfigure { forget_store, dir } => {
            let grid = dir.folder().reconfigure(forget_store)?;
            dir.say_how_to_install(&grid, &[]);
            warn_about_copies(&grid);
        }
        Command::ReplaceHost(replace) => replace.run()?,
        Command::AddHost { hosts, notary_only, dir } => add(&dir, &hosts, notary_only)?,
        Command::DrainHost { hosts, dir } => {
            dir.say_how_to_install(&dir.folder().drain(&hosts)?, &[]);
            advise!("Then run `assay remove-drained`. It refuses until the other hosts have every copy.");
        }
        Command::BackupHost(backup) => backup.run().await?,
        Command::Restore(restore) => restore.run()?,
        Command::RemoveDrained(dir) => remove_drained(&dir).await?,
        Command::ReplaceAuthority(dir) => {
            dir.say_how_to_install(&dir.folder().replace_authority()?, &[]);
            advise!(
                "Your own commands reach only the hosts that are installed. Give the new ca.crt to every user"
            );
            advise!("and to Prometheus, and in browsers put the new browser.crt in the place of the old.");
        }
        Command::Rotate { secret, dir } => {
            dir.say_how_to_install(&dir.folder().change(|grid| grid.begin_rotation(secret))?, &[]);
            if secret == Secret::RootToken {
                advise!("client.toml has the new token. Every other token is then void, so give each user a");
                advise!("new one from `assay token create`. Under its old name, it has the old one's jobs.");
                advise!(
                    "Invitations stay good, a thief's too. After a theft, find the last one of your own in"
                );
                advise!("`assay invitation list`, and then run: assay invitation revoke --after NUMBER");
            } else {
                advise!(
                    "Then run `assay finish-rotation`. Until that is installed too, the old secret is in use."
                );
                advise!(
                    "After a break-in, also run `assay rotate root-token`, which voids the thief's tokens."
                );
            }
        }
        Command::FinishRotation(dir) => {
            let status = dir.folder().status().await?;
            let grid = dir.folder().change(|grid| grid.finish_rotation(&status))?;
            dir.say_how_to_install(&grid, &[]);
            advise!(
                "Receipts are then signed with {}. Pinned keys and invitations stay good.",
                grid.grid_key.id()
            );
        }
    }
    Ok(())
}

impl Command {
    /// The operator's folder, unless the command is for a host.
    fn dir(&self) -> Option<&PathBuf> {
        match self {
            Self::Init(Init { dir, .. }) | Self::ReplaceHost(ReplaceHost { dir, .. }) => Some(dir),
            Self::Reconfigure { dir, .. }
            | Self::AddHost { dir, .. }
            | Self::DrainHost { dir, .. }
            | Self::RemoveDrained(dir)
            | Self::Rotate { dir, .. }
            | Self::ReplaceAuthority(dir)
            | Self::FinishRotation(dir) => Some(&dir.dir),
            _ => None,
        }
    }
}

/// Fails if there was a change to finish, since this command is most likely the same one again.
fn finish_interrupted(dir: &Dir) -> anyhow::Result<()> {
    let Some((grid, hosts)) = dir.folder().finish_interrupted()? else { return Ok(()) };
    if grid.changes.revision == 0 {
        advise!("Copy each host's folder to it, and there run as root: sh install.sh --new-grid");
    } else {
        hosts.removed.iter().for_each(|host| advise!("{host} has left the grid. If it still runs, stop it."));
        dir.say_how_to_install(&grid, &hosts.added);
    }
    anyhow::bail!(
        "the last command was cut short, and its change has now been finished: take the steps above. Nothing else \
         was done, so if this is another command, run it again"
    )
}

/// A misspelt site counts as one more, and only the operator can tell.
fn say_sites(grid: &Grid) {
    if !grid.sites().is_empty() {
        let place = |node: &Node| {
            format!("{} ({})", folder_of(node), node.site.as_deref().unwrap_or("a site of its own"))
        };
        advise!(
            "The notaries' sites are now: {}.",
            Vec::from_iter(grid.notaries.iter().map(place)).join(", ")
        );
    }
}

fn warn_about_copies(grid: &Grid) {
    if let Some(warning) = grid.warning_about_copies() {
        advise!("{warning}");
    }
}

impl Dir {
    fn folder(&self) -> OperatorFolder {
        OperatorFolder(self.dir.clone())
    }

    /// Prints the hosts' folders in the order in which to install them, and what to wait for in between. The `new` hosts
    /// come last, since they are refused until the others know them, and none of them is ready until all are up.
    fn say_how_to_install(&self, grid: &Grid, new: &[String]) {
        if !new.is_empty() && self.folder().has_outside_authority() {
            advise!(
                "First replace tls.crt and tls.key in the folder of {}: clients do not trust the grid's own authority.",
                new.join(", ")
            );
        }
        advise!("Copy each of these folders to its host, and there run as root: sh install.sh");
        advise!(
            "Go in this order. Where a coordinator is named, wait until `assay cluster status` shows it ready,"
        );
        advise!("or tells you to install the next host. Force no recovery in between.");
        let is_new = |host: &str| new.iter().any(|new| new == host);
        let mut hosts = Vec::new();
        for host in grid.nodes().map(folder_of) {
            if !hosts.contains(&host) {
                hosts.push(host);
            }
        }
        hosts.sort_by_key(|host| is_new(host));
        for host in hosts {
            let is_awaited =
                |node: &&Node| folder_of(node) == host && !is_new(host) && !grid.is_draining(node);
            let awaited = grid.coordinators.iter().find(is_awaited);
            let wait = awaited.map_or(String::new(), |node| format!("    then wait for {}", node.name));
            advise!("     {}/{host}{wait}", self.dir.display());
        }
    }
}

fn add(dir: &Dir, hosts: &[Host], notary_only: bool) -> anyhow::Result<()> {
    let grid = dir.folder().add(hosts, notary_only)?;
    say_sites(&grid);
    advise!("Open the same ports on the new hosts as on the old, and put assay in /usr/local/bin.");
    dir.say_how_to_install(&grid, &Vec::from_iter(hosts.iter().map(|host| host.name.clone())));
    advise!("Jobs may wait from the first of these steps until the last, so have the new hosts ready.");
    warn_about_copies(&grid);
    advise!("It has grown once `assay cluster status` shows every node ready, and all copies.");
    if !notary_only && grid.coordinators.len() % 2 == 0 {
        advise!(
            "An even number of coordinators survives no more failures than one fewer. Add or drain another."
        );
    }
    Ok(())
}

async fn remove_drained(dir: &Dir) -> anyhow::Result<()> {
    let (grid, hosts) = dir.folder().remove_drained().await?;
    advise!("The drain has ended.");
    for host in &hosts {
        // A host may lack the coordinator's unit, and the failure to disable it must not leave the notary running.
        advise!("On {host}:");
        advise!("     systemctl disable --now assay-coordinator     # if it has one");
        advise!("     systemctl disable --now assay-notary && rm -r /etc/assay /var/lib/assay");
    }
    dir.say_how_to_install(&grid, &[]);
    advise!("Copies are confirmed once the last host is installed.");
    let permanent_name = grid.permanent_address.as_ref().and_then(|address| address.rsplit_once(':'));
    if let Some((name, _)) = permanent_name.filter(|&(name, _)| hosts.contains(name)) {
        advise!("Point the name {name} at a remaining host. Old invitations find the grid by it.");
    }
    Ok(())
}

impl Init {
    fn run(self) -> anyhow::Result<()> {
        let grid = OperatorFolder(self.dir.clone()).initialize(
            &self.hosts,
            self.port,
            self.worker_port,
            &self.site_link,
        )?;
        let (dir, first, notary, last) = (self.dir.display(), self.port, self.port + 1, self.port + 3);
        advise!("Created the grid {}.", grid.grid_key.id());
        advise!("Keep {dir} safe and private: it holds every secret.\n");
        advise!(
            "1. On each host, open TCP ports {}, {first} and {notary}, and UDP ports {notary} and {}.",
            self.worker_port,
            notary + 1
        );
        advise!(
            "   Open TCP port {last} to the grid's other hosts, and to nobody else. Put assay in /usr/local/bin."
        );
        advise!("2. Copy each of these folders to its host, and there run as root: sh install.sh --new-grid");
        self.hosts.iter().for_each(|host| advise!("     {dir}/{}", host.name));
        advise!("3. export ASSAY_CONFIG={dir}/client.toml");
        advise!("   assay cluster status");
        advise!("   assay invitation create NAME-OF-A-VOLUNTEER");
        advise!("4. Volunteers can ask for an account at {}", grid.coordinators[0].url());
        if self.hosts.len() == 1 {
            advise!(
                "\nOne host survives a crash or a power cut, but not the loss of its disk: jobs, results and"
            );
            advise!(
                "accounts then go back to your last backup. `assay add-host HOST HOST` grows it to three."
            );
        }
        Ok(())
    }
}

impl ReplaceHost {
    fn run(self) -> anyhow::Result<()> {
        let grid = OperatorFolder(self.dir.clone()).replace(&self.old, &self.new)?;
        say_sites(&grid);
        advise!(
            "First, if the old {} still runs, stop it: systemctl disable --now assay-coordinator assay-notary",
            self.old
        );
        let is_only = |nodes: &[Node]| {
            nodes.iter().all(|node| grid.is_draining(node) || folder_of(node) == self.new.name)
        };
        if is_only(&grid.coordinators) || is_only(&grid.notaries) {
            advise!(
                "It has the only copy of the ledger, or of a store on disks, so do not wipe it yet. Install the new host, stop it \
                 likewise, put the old /var/lib/assay in place of its own or run `assay restore`, and install it again."
            );
        }
        Dir { dir: self.dir }.say_how_to_install(&grid, &[self.new.name]);
        Ok(())
    }
}
