//! `assay restore`: puts one host's part of a backup in place of its folders.
//!
//! It is the only way in which a backup starts, because only the operator knows whether the host is to catch up or the grid is to
//! go back. The file is unpacked and checked before anything is replaced, and what it replaces is kept.

mod archive;
mod place;
mod point;

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use assay_coordinator::SavedLedger;
use assay_https::OwnIncarnation;
use assay_protocol::Incarnation;

pub(crate) use self::place::{is_foreign, is_restores_own};
use self::{
    place::NodeFolder,
    point::{Fit, RestorePoint},
};
use crate::host_settings::{HostSettings, SettingsFiles, is_there};

/// No node starts in a folder that has this file. A notary's backup has it, and so has any folder while it is being replaced.
pub(crate) const NOT_RESTORED: &str = "NOT-RESTORED";
/// A folder has this file from a whole restore until its node starts. Meanwhile that restore can be run again, under the same name.
const NOT_STARTED: &str = "NOT-STARTED";

/// The arguments of `assay restore`.
#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("extent").required(true)))]
pub struct Restore {
    /// This host's file of the backup, or - for standard input. Leave it out on a host that was added since
    #[arg(required_unless_present = "incarnation")]
    file: Option<PathBuf>,
    /// Only this host is restored. It catches up from the others, and nothing is lost
    #[arg(long, group = "extent", requires = "file")]
    this_host: bool,
    /// The grid goes back to the backup. Stop every host, and run this on each
    #[arg(long, group = "extent")]
    whole_grid: bool,
    /// The name that was printed on the first host of a whole restore
    #[arg(long, value_name = "NAME")]
    incarnation: Option<Incarnation>,
    /// The file of a host that has been retired since. This host's notary takes its store in
    #[arg(long, value_name = "FILE")]
    retired: Vec<PathBuf>,
    #[command(flatten)]
    settings: SettingsFiles,
}

impl Restore {
    pub(crate) fn run(self) -> Result<()> {
        let HostSettings { coordinator, notary } = self.settings.read()?;
        ensure!(
            self.whole_grid || coordinator.as_ref().is_none_or(|it| it.roster.coordinators.len() > 1),
            "this host has the grid's only coordinator, so it cannot catch up, and would forget all since the backup: use --whole-grid"
        );
        let ledger =
            coordinator.as_ref().map(|it| NodeFolder::lock(&it.dir, |dir| Ok(assay_coordinator::lock(dir)?)));
        let ledger = ledger.transpose()?;
        let store =
            notary.as_ref().map(|it| NodeFolder::lock(&it.dir, |dir| assay_notary::lock(dir).map(Some)));
        let store = store.transpose()?;
        if let Some(folder) = ledger.as_ref().filter(|_| self.this_host) {
            // The settings list a new host before it has the ledger. One that cannot be read has nothing left to lose.
            ensure!(
                !SavedLedger::read(folder.dir()).is_ok_and(|found| found.is_some_and(|it| it.has_one_voter)),
                "this host's ledger may be the grid's only one, so all since the backup could be forgotten. Start the host, and \
                 install the new ones first. If they have the ledger already, move {} away",
                folder.dir().display()
            );
        }

        let prepare = || {
            if let Some(file) = &self.file {
                unpack_host(file, ledger.as_ref(), store.as_ref())?;
            }
            let folders = Vec::from_iter(ledger.iter().chain(&store));
            let saved =
                first_named(folders.iter().map(|folder| folder.draft()))?.unwrap_or_else(Incarnation::first);
            let found = ledger.as_ref().map_or(Ok(None), |folder| SavedLedger::read(folder.draft()));
            ensure!(
                !(self.whole_grid && self.incarnation.is_none() && matches!(found, Ok(None))),
                "the grid goes back to the day of the first host's ledger, and this host's file has none, as when it has only a notary \
                 or was being retired. Begin on another host"
            );
            let point = found.map(|found| found.map(|ledger| RestorePoint::of(ledger, &saved)));
            let incarnation = self.choose_incarnation(&folders, &saved, *point.as_ref().unwrap_or(&None))?;
            if let Some((config, folder)) = coordinator.as_ref().zip(ledger.as_ref()) {
                self.accept_ledger(
                    config,
                    folder,
                    point,
                    (self.this_host && incarnation != saved).then_some(&incarnation),
                )?;
            }
            if let Some((config, folder)) = notary.as_ref().zip(store.as_ref()) {
                config.accept_restored(folder.draft())?;
            }
            for (number, file) in self.retired.iter().enumerate() {
                unpack_retired(
                    file,
                    number,
                    store.as_ref().context("--retired takes a host with a notary")?,
                )?;
            }
            folders.iter().try_for_each(|folder| folder.check_can_replace())?;
            anyhow::Ok(incarnation)
        };
        let incarnation = prepare().context("nothing was restored")?;

        let folders = Vec::from_iter(ledger.iter().chain(&store));
        for folder in &folders {
            OwnIncarnation::write(folder.draft(), &incarnation)?;
            if self.whole_grid {
                fs::File::create(folder.draft().join(NOT_STARTED))?;
            }
            folder.finish_draft()?;
        }
        folders.iter().try_for_each(|folder| folder.bar())?;
        if let Some(folder) = ledger.as_ref().filter(|_| self.whole_grid) {
            folder.keep_barred()?;
        }
        for folder in &folders {
            for kept in folder.replace().context("the restore is unfinished: run it again")? {
                eprintln!("The earlier files are in {}. Delete that once the grid is well.", kept.display());
            }
        }
        folders.iter().try_for_each(|folder| folder.unbar())?;
        self.say_what_is_next(&incarnation);
        Ok(())
    }

    fn choose_incarnation(
        &self,
        folders: &[&NodeFolder],
        saved: &Incarnation,
        point: Option<RestorePoint>,
    ) -> Result<Incarnation> {
        match self.incarnation.clone() {
            Some(given) => {
                ensure!(
                    self.this_host || self.file.is_none() || given != *saved,
                    "{given} is the incarnation that was backed up, so the other hosts would not know of the restore. \
                     Leave --incarnation out on the first host"
                );
                for folder in folders.iter().filter(|_| self.whole_grid) {
                    ensure!(
                        !has_run_under(folder.dir(), &given)?,
                        "this host has already run in the incarnation {given}, so the other hosts would not know of the restore. \
                         Leave --incarnation out on the first host, or if this one is only to catch up, use --this-host"
                    );
                }
                Ok(given)
            }
            None if self.whole_grid => match point {
                Some(point) => Ok(point.new_name()),
                None => Ok(format!("{:012x}", rand::random::<u64>() >> 16).parse()?),
            },
            // The grid may have been restored from this very backup.
            None => Ok(first_named(folders.iter().map(|folder| folder.dir()))?.unwrap_or(saved.clone())),
        }
    }

    /// A ledger that `joins` another incarnation may have the history which that one gave up, and could then never catch up. An empty one can.
    fn accept_ledger(
        &self,
        config: &assay_coordinator::Config,
        folder: &NodeFolder,
        point: io::Result<Option<RestorePoint>>,
        joins: Option<&Incarnation>,
    ) -> Result<()> {
        let began_from_it = OwnIncarnation::read(folder.dir())?.as_ref() == joins
            && assay_coordinator::was_restored_from(folder.dir(), folder.draft());
        assay_coordinator::accept_restored(config, folder.draft())?;
        let can_catch_up =
            (self.this_host || self.incarnation.is_some()) && config.roster.coordinators.len() > 1;
        let first = self.incarnation.as_ref().filter(|_| self.whole_grid).and_then(RestorePoint::named_by);
        let flaw = match point.map(|own| Some(own?.fit_beside(first?))) {
            Err(why) if why.kind() != io::ErrorKind::InvalidData => {
                bail!("cannot check the file's ledger: {why}")
            }
            Err(why) if !can_catch_up => {
                bail!("the file's ledger is damaged: {why}. Begin on another host, or take another backup")
            }
            Err(_) => "has a damaged ledger",
            Ok(Some(Fit::Later)) => bail!(
                "this file is of a later backup than the first host's, so the grid would go on from it instead. Give this host's file \
                 of the first host's backup. If it has none, give this one as `--retired FILE`, which takes only its store. \
                 If the later backup is the one that you want, begin again on this host, without --incarnation"
            ),
            Ok(fit) if fit == Some(Fit::OtherHistory) || joins.is_some() && !began_from_it => {
                "is of another incarnation"
            }
            Ok(_) => return Ok(assay_coordinator::mark_copy(folder.draft())?),
        };
        eprintln!(
            "The file {flaw}, so only its store is restored. The ledger will come from the other hosts."
        );
        folder.empty_draft()?;
        if first.is_some() {
            // The first host has the ledger that is wanted, so nothing is lost with this one.
            return assay_coordinator::accept_blank(config, folder.draft());
        }
        assay_coordinator::accept_restored(config, folder.draft())
    }

    fn say_what_is_next(&self, incarnation: &Incarnation) {
        if self.this_host {
            return eprintln!("This host is restored. Start it, and it catches up.");
        }
        println!("{incarnation}");
        eprintln!(
            "This host is restored. Start the hosts once every other has had `assay restore --whole-grid --incarnation \
             {incarnation} FILE`, without FILE if it has none."
        );
    }
}

/// Fails if a node must not start in `dir`.
pub(crate) fn check_is_restored(dir: &Path) -> Result<()> {
    ensure!(
        !dir.join(NOT_RESTORED).try_exists().with_context(|| format!("cannot use {}", dir.display()))?,
        "{} holds a backup that was unpacked by hand, or whose restore broke off. Run `assay restore` on the backup's file",
        dir.display()
    );
    Ok(())
}

/// Call it when a node starts in `dir`.
pub(crate) fn note_start(dir: &Path) -> Result<()> {
    let mark = dir.join(NOT_STARTED);
    if mark.try_exists()? {
        fs::remove_file(&mark).with_context(|| format!("cannot delete {}", mark.display()))?;
    }
    Ok(())
}

fn has_run_under(dir: &Path, name: &Incarnation) -> Result<bool> {
    let is_amid_restore = is_there(&dir.join(NOT_RESTORED))? || is_there(&dir.join(NOT_STARTED))?;
    Ok(!is_amid_restore && OwnIncarnation::read(dir)?.as_ref() == Some(name))
}

fn first_named<'a>(dirs: impl Iterator<Item = &'a Path>) -> Result<Option<Incarnation>> {
    Ok(dirs.map(OwnIncarnation::read).find_map(Result::transpose).transpose()?)
}

fn unpack_host(file: &Path, ledger: Option<&NodeFolder>, store: Option<&NodeFolder>) -> Result<()> {
    let files = archive::unpack(file, |name| {
        let within =
            |(role, folder): (_, Option<&NodeFolder>)| folder?.draft_of(name.strip_prefix(role).ok()?);
        [("coordinator", ledger), ("notary", store)].into_iter().find_map(within)
    })?;
    ensure!(files > 0, "{} has no folder of this host's nodes, so it is not its backup", file.display());
    Ok(())
}

/// Its store, and any that it had yet to take in, as the one that holds a bucket has.
fn unpack_retired(file: &Path, number: usize, store: &NodeFolder) -> Result<()> {
    let incoming = Path::new(assay_notary::Config::INCOMING);
    let files = archive::unpack(file, |name| {
        let name = name.strip_prefix("notary").ok()?;
        let mut parts =
            name.strip_prefix(incoming).ok().or(name.starts_with("store").then_some(name))?.iter();
        let folder = incoming.join(format!("retired-{number}-{}", parts.next()?.display()));
        // An empty folder would be no store, and keep the notary from starting.
        store.draft_of(&folder.join(parts.next()?).join(parts.as_path()).components().collect::<PathBuf>())
    })?;
    ensure!(files > 0, "{} has no store", file.display());
    Ok(())
}
