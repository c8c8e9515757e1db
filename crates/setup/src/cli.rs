//! `assay init`, `assay reconfigure` and `assay replace-host`.

use std::path::PathBuf;

use crate::{
    folder::{Folder, folder_of},
    host::Host,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Found a grid: write the keys, certificates, configuration and services of its 3 or 5 hosts
    Init(Init),
    /// Rewrite the hosts' folders after an edit to grid.toml
    Reconfigure {
        /// The folder that `assay init` wrote
        #[arg(long, default_value = "grid")]
        dir: PathBuf,
    },
    /// Give a dead host's place in the grid to a new one
    ReplaceHost(ReplaceHost),
}

#[derive(clap::Args)]
pub struct Init {
    /// Public machines, each as NAME, IP or NAME=IP. With five, any two may fail
    #[arg(required = true, value_name = "HOST")]
    hosts: Vec<Host>,
    /// The folder to write. Keep it safe: it holds every secret of the grid
    #[arg(long, default_value = "grid")]
    dir: PathBuf,
    /// The first of four ports, for TCP and UDP
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1024..65533))]
    port: u16,
}

#[derive(clap::Args)]
pub struct ReplaceHost {
    /// The dead host, as its folder is named
    old: String,
    /// NAME, IP or NAME=IP
    new: Host,
    /// The folder that `assay init` wrote
    #[arg(long, default_value = "grid")]
    dir: PathBuf,
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Init(init) => init.run(),
        Command::Reconfigure { dir } => {
            Folder(dir).reconfigure()?;
            println!(
                "Copy each host's folder to it, and there run as root, one host at a time: sh install.sh"
            );
            Ok(())
        }
        Command::ReplaceHost(replace) => replace.run(),
    }
}

impl Init {
    fn run(self) -> anyhow::Result<()> {
        let grid = Folder(self.dir.clone()).found(&self.hosts, self.port)?;
        let (dir, first, last) = (self.dir.display(), self.port, self.port + 3);
        println!("Founded the grid {}.", grid.grid_key.id());
        println!("Keep {dir} safe and private: it holds every secret.\n");
        println!(
            "1. On each host, open ports {first}-{} for TCP and UDP, and put assay in /usr/local/bin.",
            last - 1
        );
        println!("   Open UDP port {last} to the grid's other hosts, and to nobody else.");
        println!(
            "2. Copy each of these folders to its host, and there run as root: sh install.sh --new-grid"
        );
        self.hosts.iter().for_each(|host| println!("     {dir}/{}", host.name));
        println!("3. export ASSAY_CONFIG={dir}/client.toml");
        println!("   assay cluster status");
        println!("   assay invitation create NAME-OF-A-VOLUNTEER");
        Ok(())
    }
}

impl ReplaceHost {
    fn run(self) -> anyhow::Result<()> {
        let grid = Folder(self.dir.clone()).replace(&self.old, &self.new)?;
        let (dir, new) = (self.dir.display(), &self.new.name);
        println!("Copy each of these folders to its host, and there run as root: sh install.sh");
        println!("Go in this order, since the new host is turned away until the others know it.");
        let others = grid.coordinators.iter().map(folder_of).filter(|host| host != new);
        others.chain([new.as_str()]).for_each(|host| println!("     {dir}/{host}"));
        if grid.relay.as_ref().is_some_and(|relay| folder_of(relay) == new) && *new != self.old {
            println!(
                "The relay has moved too, so volunteers need new invitations. Reusing the old name avoids that."
            );
        }
        Ok(())
    }
}
