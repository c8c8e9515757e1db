//! Whoever was shut out stays out, although a restore takes the ledger back.
//!
//! Each coordinator keeps a list of the revoked tokens and invitations, and of the suspended accounts, beside its ledger. No backup
//! has that list. A restore of the whole grid leaves it in the folder, under another name, and the coordinator logs it all again before
//! it answers any request or admits any worker. The list also keeps those whom its ledger does not know, since another backup may.
//! It has the [`Standing`] of accounts and of published results too, which an old list cannot take back.
//!
//! No backup knows what was unpublished after it. So after a whole restore a result stays public only if the lists of a majority
//! have survived, and vouch for that. Fewer may all have been down at the time.

pub(crate) mod peers;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use anyhow::Context;
use assay_api::{Cause, Problem};
use assay_commitment::Hash;
use assay_https::OwnIncarnation;
use assay_ledger::{Admin, Barrable, Command, Ledger, Standing};
use assay_protocol::Incarnation;
use serde::{Deserialize, Serialize};
use tokio::{sync::Mutex, task::spawn_blocking};

use crate::{
    folder_format::{read, replace},
    params::{BARRED_SAVED_EVERY, LEDGER_POLL},
    shared::Shared,
};

const FILE_NAME: &str = "BARRED";
const BARRED_BEFORE_RESTORE: &str = "BARRED.before-restore";
/// The files in a coordinator's folder that a restore must leave where they are.
pub const BARRED_FILES: [&str; 2] = [FILE_NAME, BARRED_BEFORE_RESTORE];

/// For the folder of a stopped coordinator, whose ledger is about to go back.
pub fn keep_barred(dir: &Path) -> io::Result<()> {
    // The last restore's list is not logged yet. The coordinator reads both.
    if dir.join(BARRED_BEFORE_RESTORE).try_exists()? {
        return Ok(());
    }
    match fs::rename(dir.join(FILE_NAME), dir.join(BARRED_BEFORE_RESTORE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            replace(dir, BARRED_BEFORE_RESTORE, &serde_json::to_string(&List::default())?)
        }
        renamed => renamed,
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct List {
    tokens: BTreeSet<Hash>,
    invitations: BTreeSet<Hash>,
    accounts: BTreeSet<String>,
    /// The latest of each. JSON has no map with such keys.
    #[serde(default)]
    standings: BTreeSet<(Barrable, Standing)>,
    /// Those of accounts that release 0.8.0 set aside, while its ledger was of a format that counts no pardons.
    #[serde(default)]
    dormant: BTreeSet<(Barrable, Standing)>,
    /// Whether a restore has left it, or any list that it includes, and the ledger has yet to be held against that.
    #[serde(default)]
    is_of_restore: bool,
    /// False on a new disk. Release 0.8.0 wrote no list for one.
    #[serde(default = "yes")]
    has_followed_ledger: bool,
}

fn yes() -> bool {
    true
}

impl List {
    fn read(dir: &Path, name: &str) -> anyhow::Result<Option<Self>> {
        Ok(read(dir, name)?.map(|bytes| serde_json::from_slice(&bytes)).transpose()?)
    }

    fn union(mut self, other: Self) -> Self {
        self.tokens.extend(other.tokens);
        self.invitations.extend(other.invitations);
        self.accounts.extend(other.accounts);
        self.standings.extend(other.standings);
        self.dormant.extend(other.dormant);
        self.is_of_restore |= other.is_of_restore;
        self.has_followed_ledger |= other.has_followed_ledger;
        // Of equal keys the map keeps the last, which is the latest.
        self.standings = BTreeMap::from_iter(self.standings).into_iter().collect();
        self
    }

    /// Only a pardon takes anybody off the list.
    fn updated_by(&self, ledger: &Ledger) -> Self {
        let mut kept = self.clone();
        kept.accounts.retain(|name| ledger.members().find(name).is_none());
        // These may update a suspended account's counter, but never suspend or pardon it.
        let suspended =
            |it: &Barrable| matches!(it, Barrable::Account(name) if is_suspended(ledger, name) == Some(true));
        let woken = kept.dormant.extract_if(.., |(it, _)| suspended(it));
        kept.standings.extend(woken.map(|(it, standing)| (it, standing.barred())));
        kept.union(Self::of(ledger))
    }

    fn of(ledger: &Ledger) -> Self {
        let members = ledger.members();
        Self {
            tokens: members.tokens().iter().filter(|(_, it)| it.revoked).map(|(&id, _)| id).collect(),
            invitations: members
                .invitations()
                .iter()
                .filter(|(_, it)| it.revoked)
                .map(|(&id, _)| id)
                .collect(),
            accounts: members
                .accounts()
                .filter(|(_, it)| it.suspended)
                .map(|(_, it)| it.name.clone())
                .collect(),
            standings: ledger.standings().collect(),
            has_followed_ledger: true,
            ..Self::default()
        }
    }

    /// The commands that shut out all those of the list whom `ledger` lets in.
    fn commands_for(&self, ledger: &Ledger) -> Vec<Command> {
        let members = ledger.members();
        let tokens = self.tokens.iter().filter(|&id| members.tokens().get(id).is_some_and(|it| !it.revoked));
        let invitations =
            self.invitations.iter().filter(|&id| members.invitations().get(id).is_some_and(|it| !it.revoked));
        let counted = BTreeSet::from_iter(self.standings.iter().map(|(subject, _)| subject));
        let accounts = self
            .accounts
            .iter()
            .filter(|&name| !counted.contains(&Barrable::Account(name.clone())))
            .filter(|name| is_suspended(ledger, name) == Some(false));
        let revocations =
            tokens.copied().map(Admin::RevokeToken).chain(invitations.copied().map(Admin::RevokeInvitation));
        revocations
            .chain(accounts.cloned().map(|account| Admin::Suspend { account }))
            .map(Command::Admin)
            .chain(self.recalls_for(ledger))
            .collect()
    }

    /// The list that bars each published result of which this one knows less than `ledger` does.
    fn unvouched_in(&self, ledger: &Ledger) -> Self {
        let (listed, own) =
            (BTreeMap::from_iter(self.standings.clone()), BTreeMap::from_iter(ledger.standings()));
        let bars = ledger.with_publication().map(Barrable::Result).filter_map(|result| {
            let own = own.get(&result).copied().unwrap_or_default();
            (listed.get(&result) < Some(&own)).then(|| (result, own.barred_over_any_list()))
        });
        Self { standings: bars.collect(), ..Self::default() }
    }

    fn recalls_for(&self, ledger: &Ledger) -> Vec<Command> {
        self.standings.iter().filter_map(|(subject, listed)| ledger.due_recall(subject, *listed)).collect()
    }
}

fn is_suspended(ledger: &Ledger, name: &str) -> Option<bool> {
    ledger.members().find(name).map(|id| ledger.members().account(id).suspended)
}

/// One coordinator's two lists.
pub(crate) struct Barred {
    before_restore: Option<List>,
    pub is_logged: AtomicBool,
    pub has_peers_lists: AtomicBool,
    incarnation: OwnIncarnation,
    current: Arc<Mutex<CurrentList>>,
}

struct CurrentList {
    list: List,
    is_saved: bool,
}

impl Barred {
    pub fn open(dir: &Path, incarnation: OwnIncarnation) -> anyhow::Result<Self> {
        let before_restore = List::read(dir, BARRED_BEFORE_RESTORE).with_context(|| {
            format!(
                "{} is damaged. Delete it, and see that what was revoked since the backup still is",
                dir.join(BARRED_BEFORE_RESTORE).display()
            )
        })?;
        let saved = List::read(dir, FILE_NAME).unwrap_or_else(|why| {
            tracing::warn!(%why, "the list of revocations is damaged, and is made again from the ledger");
            None
        });
        let is_restored = before_restore.is_some();
        let list = saved.unwrap_or_default().union(before_restore.unwrap_or_default());
        Ok(Self {
            before_restore: is_restored.then(|| List { is_of_restore: true, ..list.clone() }),
            is_logged: (!is_restored).into(),
            has_peers_lists: false.into(),
            incarnation,
            current: Arc::new(Mutex::new(CurrentList { list, is_saved: false })),
        })
    }

    /// Fails while the ledger may let in somebody who was shut out before a restore.
    pub fn check_is_logged(&self) -> Result<(), Problem> {
        let why = "this coordinator is repeating the revocations that a restore has undone";
        if self.incarnation.get().is_none() {
            return Err(Cause::Unavailable.because(assay_raft::Unavailable::CatchingUp));
        }
        let has_all = self.has_peers_lists.load(SeqCst) || !self.may_be_restored();
        (has_all && self.is_logged.load(SeqCst)).then_some(()).ok_or_else(|| Cause::Unavailable.because(why))
    }

    /// The revoked tokens, with those that a restore has made the ledger forget. Their capabilities may still be in force.
    pub async fn tokens(&self) -> BTreeSet<Hash> {
        self.current.lock().await.list.tokens.clone()
    }

    /// Each whole restore begins a new incarnation.
    fn may_be_restored(&self) -> bool {
        self.incarnation.get() != Some(&Incarnation::first())
    }
}

/// Logs the lists from before a restore, and then keeps the list on the disk current. It never returns.
pub(crate) async fn keep_current(shared: Arc<Shared>) {
    while let Err(why) = peers::log_peers_lists(&shared).await {
        tracing::debug!(%why, "cannot repeat the other coordinators' revocations yet");
        tokio::time::sleep(LEDGER_POLL).await;
    }
    if let Some(list) = &shared.barred.before_restore {
        while let Err(why) = log_again(&shared, list).await {
            tracing::debug!(%why, "cannot repeat the revocations yet");
            tokio::time::sleep(LEDGER_POLL).await;
        }
    }
    loop {
        if let Err(why) = try_to_save(&shared).await {
            tracing::debug!(%why, "cannot save the list of revocations yet");
        }
        if let Err(why) = recall(&shared).await {
            tracing::debug!(%why, "cannot recall what the ledger has forgotten yet");
        }
        tokio::time::sleep(BARRED_SAVED_EVERY).await;
    }
}

async fn log_again(shared: &Shared, list: &List) -> anyhow::Result<()> {
    if !shared.barred.is_logged.load(SeqCst) {
        log(shared, list).await?;
        shared.barred.is_logged.store(true, SeqCst);
    }
    try_to_save(shared).await?;
    Ok(tokio::fs::remove_file(shared.config.dir.join(BARRED_BEFORE_RESTORE)).await?)
}

async fn log(shared: &Shared, list: &List) -> anyhow::Result<()> {
    let commands = shared.replica.read(|ledger| list.commands_for(ledger)).await?;
    if !commands.is_empty() {
        tracing::warn!(
            count = commands.len(),
            "repeating the revocations and suspensions that a restore has undone"
        );
        shared.replica.propose_many(commands).await?;
        // Workers are admitted by this coordinator's own copy of the ledger, which a read brings up to date.
        shared.replica.read(|_| ()).await?;
    }
    Ok(())
}

/// A ledger can also go back with no restore.
async fn recall(shared: &Shared) -> anyhow::Result<()> {
    let list = shared.barred.current.lock().await.list.clone();
    if shared.replica.peek(|ledger| list.recalls_for(ledger)).is_empty() {
        return Ok(());
    }
    for command in shared.replica.read(|ledger| list.recalls_for(ledger)).await? {
        shared.replica.propose(command).await?;
    }
    Ok(())
}

/// Writes the list with every order so far, and returns whether it could. After a failure the timer tries again.
///
/// A list must not follow a restored ledger before that has been held against the others, or it would vouch for all of it.
pub(crate) async fn save(shared: &Shared) -> bool {
    // A follower applies an order only after it has been confirmed, and a read waits for that.
    shared.barred.check_is_logged().is_ok()
        && shared.replica.read(|_| ()).await.is_ok()
        && try_to_save(shared).await.is_ok()
}

async fn try_to_save(shared: &Shared) -> anyhow::Result<()> {
    let mut current = shared.barred.current.clone().lock_owned().await;
    let ledger = shared.replica.peek(|ledger| Ledger::clone(ledger));
    if current.is_saved && current.list == current.list.updated_by(&ledger) {
        return Ok(());
    }
    // A replica that is catching up knows less than its list does.
    let ledger = shared.replica.read(|ledger| Ledger::clone(ledger)).await?;
    let dir = shared.config.dir.clone();
    let write = move || {
        let list = current.list.updated_by(&ledger);
        replace(&dir, FILE_NAME, &serde_json::to_string(&list)?)?;
        *current = CurrentList { list, is_saved: true };
        Ok(())
    };
    spawn_blocking(write).await?
}

#[test]
fn a_repeated_restore_keeps_the_list_from_before_the_first() {
    let dir = tempfile::tempdir().unwrap();
    for list in ["current", "from a cold backup"] {
        fs::write(dir.path().join(FILE_NAME), list).unwrap();
        keep_barred(dir.path()).unwrap();
    }
    assert_eq!(fs::read_to_string(dir.path().join(BARRED_BEFORE_RESTORE)).unwrap(), "current");
}
