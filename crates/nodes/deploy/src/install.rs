//! What `install.sh` checks before it replaces a host's settings: that the new ones undo nothing, and leave no data behind.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use assay_commitment::SecretKey;
use assay_protocol::Roster;
use serde::Deserialize;

use crate::{authority::issuer_of, changes::has_come_through, host_settings::is_there};

const ROLES: [&str; 2] = ["coordinator", "notary"];
/// `install.sh` leaves this beside the settings once it has formatted. It outlasts the loss of the data's disk.
const FORMATTED: &str = "formatted";
/// It also leaves a copy of the settings in this folder, which its predecessor of release 0.3 does not replace.
const CHECKED: &str = "checked";
/// Beside a host's certificate: how many authorities the grid had replaced when that was written, and the grid's key.
pub(crate) const AUTHORITIES_REPLACED: &str = "authorities-replaced";
/// Beside it too: the id of the grid's own authority. A certificate of any other issuer is one that the operator has brought.
pub(crate) const OWN_AUTHORITY: &str = "own-authority";

/// The arguments of `assay check-install`.
#[derive(clap::Args)]
pub struct CheckInstall {
    /// The host's folder that is to be installed
    folder: PathBuf,
    /// Where the host's present settings are
    installed: PathBuf,
    /// The ledger's folder is to be formatted
    #[arg(long)]
    new_grid: bool,
}

/// What the settings of both roles have in common.
#[derive(Deserialize)]
struct Settings {
    dir: PathBuf,
    key: Option<SecretKey>,
    #[serde(default)]
    revision_ids: Vec<u32>,
    /// Only a coordinator's settings have it.
    member_ids_used: Option<usize>,
    store_moves: Option<u32>,
    roster: Roster,
}

impl CheckInstall {
    pub(crate) fn run(self) -> Result<()> {
        let mut revisions = Vec::new();
        for role in ROLES {
            let Some(new) = Settings::read(&self.folder, role)? else { continue };
            revisions.push(new.revision());
            // Settings that are damaged must be replaceable. Another grid's data is refused when the node starts.
            let read = |folder: &Path| Settings::read_unless_damaged(folder, role);
            // So must those that the script of release 0.3 has installed, and on which the node refuses to start.
            let checked = read(&self.installed.join(CHECKED))?.filter(|it| !it.revision_ids.is_empty());
            let old = read(&self.installed)?
                .map(|old| checked.filter(|_| old.revision_ids.is_empty()).unwrap_or(old));
            if let Some(old) = old.as_ref().filter(|old| old.roster.first_key() != new.roster.first_key()) {
                // Release 0.3 wrote no name into its folders, so the node could not tell.
                ensure!(
                    old.dir != new.dir || !has_data(&old.dir)? || is_there(&old.dir.join("GRID"))?,
                    "{} has the data of the grid that was installed here before. If that is no longer needed, stop the \
                     host, and move the folder away. Nothing was installed",
                    old.dir.display()
                );
            }
            if let Some(old) = old.filter(|old| old.roster.first_key() == new.roster.first_key()) {
                ensure!(
                    !(self.new_grid && is_there(&self.installed.join(FORMATTED))?),
                    "this grid is not new: it has been installed here before. If another host or a backup has the ledger, leave \
                     out --new-grid, and catch up or restore. If none has, delete {} on each host, and begin again with \
                     --new-grid. Nothing was installed",
                    self.installed.join(FORMATTED).display()
                );
                new.check_follows(&old).map_err(|why| anyhow!("{why}. Nothing was installed"))?;
                self.check_authority(&new)?;
            }
        }
        ensure!(
            revisions.iter().all(|revision| *revision == revisions[0]),
            "this folder has files of different revisions: copy all of it again. Nothing was installed"
        );
        Ok(())
    }

    /// An old copy of the operator's folder can be brought up to date in all but the authority's key, which no host has.
    fn check_authority(&self, new: &Settings) -> Result<()> {
        let grid = format!(" {}", new.roster.first_key());
        let authority = |folder: &Path| {
            let count = read_text(&folder.join(AUTHORITIES_REPLACED))?
                .and_then(|text| text.trim().strip_suffix(&grid)?.parse::<u32>().ok());
            let issuer = read_text(&folder.join("tls.crt"))?.and_then(|pem| issuer_of(&pem));
            // The operator may change to and from other issuers at will. Releases before 0.8.0 did not say which is the grid's.
            let own = read_text(&folder.join(OWN_AUTHORITY))?;
            let issuer = issuer.filter(|issuer| own.is_none_or(|own| own.trim() == issuer));
            anyhow::Ok((count.unwrap_or(0), issuer))
        };
        let ((ours, our_issuer), (hosts, hosts_issuer)) =
            (authority(&self.folder)?, authority(&self.installed)?);
        // Releases before 0.7.0 counted nothing, and two copies of the folder can reach the same count.
        let is_another = our_issuer.zip(hosts_issuer).is_some_and(|(ours, hosts)| ours != hosts);
        ensure!(
            ours > hosts || ours == hosts && !is_another,
            "this folder's certificate is of an authority that has been replaced. Put `authorities_replaced = {hosts}` at the \
             top of grid.toml, run `assay replace-authority`, and give users the new ca.crt. Nothing was installed"
        );
        Ok(())
    }
}

/// Fails if a node must not start with the settings in `config`. Settings that cannot be read are left to the node.
/// Otherwise it notes in the node's folder that any restore is over.
pub fn check_start(config: &Path) -> Result<()> {
    let dir = Settings::read_file(config).ok().flatten().map(|settings| settings.dir);
    dir.as_deref().map(crate::restore::check_is_restored).transpose()?;
    check_undoes_nothing(config)?;
    dir.as_deref().map_or(Ok(()), crate::restore::note_start)
}

/// Makes the checks that the `install.sh` of release 0.3 does not.
fn check_undoes_nothing(config: &Path) -> Result<()> {
    let is_installed = |role: &&str| config.file_name().is_some_and(|name| *name == *format!("{role}.toml"));
    let Some((folder, role)) = config.parent().zip(ROLES.into_iter().find(is_installed)) else {
        return Ok(());
    };
    let read = |folder: &Path| Settings::read(folder, role).ok().flatten();
    let Some((new, old)) = read(folder).zip(read(&folder.join(CHECKED))) else { return Ok(()) };
    if new.revision_ids.is_empty() && old.roster.first_key() == new.roster.first_key() {
        let advice =
            || format!("To use these settings all the same, delete {}", folder.join(CHECKED).display());
        new.check_follows(&old).map_err(|why| anyhow!("{why}. {}", advice()))?;
    }
    Ok(())
}

fn has_data(dir: &Path) -> Result<bool> {
    match fs::read_dir(dir).and_then(Iterator::collect::<io::Result<Vec<_>>>) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        entries => {
            let entries = entries.with_context(|| format!("cannot read {}", dir.display()))?;
            Ok(entries.iter().any(|entry| entry.file_name() != "lost+found"))
        }
    }
}

fn read_text(path: &Path) -> Result<Option<String>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        bytes => {
            let bytes = bytes.with_context(|| format!("cannot read {}", path.display()))?;
            Ok(Some(String::from_utf8_lossy(&bytes).into()))
        }
    }
}

impl Settings {
    fn read(folder: &Path, role: &str) -> Result<Option<Self>> {
        Self::read_file(&folder.join(format!("{role}.toml")))
    }

    /// A read error may pass, so it is no damage.
    fn read_unless_damaged(folder: &Path, role: &str) -> Result<Option<Self>> {
        let text = read_text(&folder.join(format!("{role}.toml")))
            .context("the installed settings cannot be checked. Try again, or use --force")?;
        Ok(text.and_then(|text| toml::from_str(&text).ok()))
    }

    fn read_file(path: &Path) -> Result<Option<Self>> {
        let Some(text) = read_text(path)? else { return Ok(None) };
        // Only the message: the whole error quotes a line, which may hold a secret.
        toml::from_str(&text)
            .map(Some)
            .map_err(|why| anyhow!("{} is wrong: {}", path.display(), why.message()))
    }

    fn revision(&self) -> (u64, Option<u32>) {
        (self.roster.changes.revision, self.revision_ids.last().copied())
    }

    fn check_follows(&self, old: &Self) -> Result<()> {
        ensure!(
            has_come_through((self.roster.changes.revision, &self.revision_ids), old.revision()),
            "this host has changes that this folder lacks, so it comes from an older copy of the operator's folder. It \
             could undo a rotation, or drop hosts that hold results. Use the newest, or if that is lost, see \"If the \
             operator's folder is lost\" in docs/growing.md"
        );
        ensure!(
            self.member_ids_used >= old.member_ids_used,
            "this folder has lost count of the member ids, and could give one to a second machine. Copy member_ids_used \
             from this host's coordinator.toml, as \"If the operator's folder is lost\" in docs/growing.md says"
        );
        ensure!(
            self.store_moves >= old.store_moves,
            "this folder has lost count of the store's moves, and its notaries would withdraw. Copy store_moves and [store] \
             from this host's notary.toml, as \"If the operator's folder is lost\" in docs/growing.md says"
        );
        let [key, old_key] = [self, old].map(|settings| settings.key.as_ref().map(SecretKey::id));
        let is_member = |node| self.roster.is_coordinator(node) || self.roster.is_notary(node);
        ensure!(
            key == old_key || !old_key.is_some_and(is_member),
            "this is another host's folder, so two machines would run as one node. Install this host's own. If the settings that \
             are here are the wrong ones, use --force"
        );
        ensure!(
            self.dir == old.dir || has_data(&self.dir)? || !has_data(&old.dir)?,
            "{} has data, and the new dir, {}, has none. Stop the host, and move it there",
            old.dir.display(),
            self.dir.display()
        );
        Ok(())
    }
}
