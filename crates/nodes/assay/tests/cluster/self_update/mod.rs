//! A worker that is too old for its grid, and a download site that may be hostile.
//!
//! The grid and the worker are real processes, and the `minisign` program signs. A release's program is a shell
//! script that runs this build under another version number and other release keys.

mod site;

use std::{
    cell::Cell,
    env::consts::{ARCH, OS},
    process::{Command, Stdio},
    time::Duration,
};

use assay_lab::{Process, waiting::until};
use serde_json::Value;
use site::{Answer, Site};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(120);
/// The only release that the grid admits.
const NEEDED: &str = "9.0.0";

struct World {
    cluster: Cluster,
    site: Site,
    invitation: String,
    pcs: Cell<u32>,
    _dir: TempDir,
}

impl World {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let script =
            format!("#!/bin/sh\nASSAY_LAB_OLDEST_RELEASE={NEEDED} exec {:?} \"$@\"\n", assay().path());
        fs::write(dir.path().join("script"), script).unwrap();
        // Another process writes the executable. Other tests' children could inherit it open for writing from this one.
        Command::new("install").args(["script", "assay"]).current_dir(&dir).succeed().unwrap();
        let spec = "--workers 0".parse().unwrap();
        let cluster = Cluster::start(&Assay::at(dir.path().join("assay")), &spec).unwrap();
        let invitation = cluster.command(["invitation", "create", "ann"]).succeed().unwrap();
        Self { cluster, site: Site::start(), invitation, pcs: Cell::new(0), _dir: dir }
    }

    /// A program that calls itself `version`, and trusts these keys. It lists the commands that it is given in a file.
    fn program(&self, version: &str, trusted: &[&str]) -> String {
        let keys: Vec<_> = trusted.iter().map(|name| self.site.key(name)).collect();
        format!(
            "#!/bin/sh\n[ \"$1\" != -V ] || exec echo assay {version}\necho \"$2\" >>\"${{0%/*}}/commands\"\n\
             ASSAY_LAB_RELEASE={version} ASSAY_LAB_RELEASE_KEYS='{}' exec {:?} \"$@\"\n",
            keys.join(" "),
            assay().path()
        )
    }

    fn publish(&self, version: &str, program: &str) {
        self.site.publish(&format!("assay {version}"), &["first"], &file_name(), program);
    }

    fn publish_genuine(&self, version: &str) {
        self.publish(version, &self.program(version, &["first"]));
    }

    /// A new PC, whose installed program is release 1.0.0 and trusts the key `first`.
    fn pc(&self, flags: &str) -> Pc {
        let dir = self.cluster.dir().join(format!("pc-{}", self.pcs.replace(self.pcs.get() + 1)));
        fs::create_dir(&dir).unwrap();
        let mut command = assay().command(["worker", "run", "--dir", ".", "--cores", "1"]);
        command.args(flags.split_whitespace()).env("ASSAY_INVITATION", self.invitation.trim());
        command.env("ASSAY_LAB_RELEASE", "1.0.0").env("ASSAY_LAB_RELEASE_KEYS", self.site.key("first"));
        command.env("ASSAY_LAB_RELEASE_URL", &self.site.url).env("NO_PROXY", "*");
        command.current_dir(&dir).stdout(Stdio::null()).stderr(fs::File::create(dir.join("log")).unwrap());
        Pc { process: Process::spawn(&mut command).unwrap(), dir, command }
    }

    /// A new PC must turn down what is published, say why, and keep nothing that it could run.
    #[track_caller]
    fn expect_refusal(&self, why: &str) {
        let pc = self.pc("--allow-updates yes --download unlimited");
        pc.expect_waiting(why);
        assert_eq!(pc.downloads(), [""; 0]);
    }
}

fn file_name() -> String {
    format!("assay-worker-{ARCH}-{OS}")
}

struct Pc {
    dir: PathBuf,
    command: Command,
    process: Process,
}

impl Pc {
    fn restart(&mut self) {
        self.process.kill();
        self.process = Process::spawn(&mut self.command).unwrap();
    }

    fn tell(&self, command: &str) -> anyhow::Result<String> {
        let mut tell = assay().command(["worker"]);
        // Only a program that has the release's key hands over to it.
        let keys = self.command.get_envs().filter(|(name, _)| *name == "ASSAY_LAB_RELEASE_KEYS");
        tell.envs(keys.filter_map(|(name, keys)| Some((name, keys?))));
        tell.args(command.split(' ')).arg("--dir").arg(&self.dir).succeed()
    }

    /// Waits until the worker has been admitted, or has given up updating for now. Returns why in the latter case.
    #[track_caller]
    fn outcome(&self) -> Result<(), String> {
        let outcome = || {
            let status: Value = serde_json::from_str(&self.tell("status --json").ok()?).ok()?;
            match status["update"].as_str() {
                Some(why) if why.starts_with("It ") => Some(Err(why.to_owned())),
                _ => status["offline"].is_null().then_some(Ok(())),
            }
        };
        until("the update's outcome", TIMEOUT, || Ok(outcome())).unwrap_or_else(|_| panic!("{}", self.log()))
    }

    #[track_caller]
    fn expect_waiting(&self, why: &str) {
        let said = self.outcome().expect_err("the worker has updated itself");
        assert!(said.contains(why), "{said}");
    }

    /// The programs in its folder, whole or not.
    fn downloads(&self) -> Vec<String> {
        let names = files_in(&self.dir.join("updates")).into_iter();
        let names = names.map(|path| path.file_name().unwrap().to_string_lossy().into_owned());
        names.filter(|name| name.starts_with("assay-") || name.ends_with(".partial")).collect()
    }

    fn log(&self) -> String {
        fs::read_to_string(self.dir.join("log")).unwrap()
    }
}

#[test]
fn a_worker_that_is_too_old_waits_until_its_owner_allows_the_update_and_then_works() {
    let (world, reads) = (World::new(), Reads::new("200K", 1));
    world.publish(NEEDED, &(world.program(NEEDED, &["first"]) + &"#".repeat(5_000_000)));
    let mut pc = world.pc("");
    pc.expect_waiting("may not update itself");
    let status = pc.tell("status").unwrap();
    assert!(status.contains("too old for the grid") && status.contains("allow updates"), "{status}");
    assert_eq!(world.site.requests("SHA256SUMS"), 0);

    pc.tell("set --allow-updates yes").unwrap();
    reads.expect_result(&world.cluster, reads.submit(&world.cluster, ""));
    assert_eq!((pc.outcome(), pc.process.poll()), (Ok(()), None));

    // From now on the installed program hands over at once, and flags still reach the settings.
    pc.command.args(["--allow-updates", "no"]);
    pc.restart();
    assert_eq!((pc.outcome(), world.site.requests("SHA256SUMS")), (Ok(()), 1));
    let status: Value = serde_json::from_str(&pc.tell("status --json").unwrap()).unwrap();
    assert_eq!(status["settings"]["allow_updates"], false);
    assert!(status["month"]["used_bytes"].as_u64() > Some(5_000_000), "{status}");
    assert!(fs::read_to_string(pc.dir.join("updates/commands")).unwrap().ends_with("status\n"));

    pc.tell("uninstall").unwrap();
    assert_eq!(pc.downloads(), [""; 0]);
}

#[test]
fn the_pages_uninstall_button_deletes_the_update_that_the_worker_runs() {
    let world = World::new();
    world.publish_genuine(NEEDED);
    let mut pc = world.pc("--keep-running --allow-updates yes --download unlimited");
    assert_eq!(pc.outcome(), Ok(()));
    assert_eq!(pc.downloads(), [format!("assay-{NEEDED}")]);

    let link: String = serde_json::from_slice(&fs::read(pc.dir.join("page-link.json")).unwrap()).unwrap();
    let script = format!(
        "await says('Version {NEEDED}'); confirm = () => true; uninstall.click(); await says('is uninstalled');"
    );
    crate::worker_page::drive(&link, &script);
    assert!(pc.process.wait().success() && !pc.dir.join("shelf").exists(), "{}", pc.log());
    assert!(!pc.dir.join("updates").exists(), "{:?}", pc.downloads());
}

#[test]
fn a_release_that_no_trusted_key_has_signed_is_refused() {
    let (world, forged) = (World::new(), "not signed by a key that this program trusts");
    let (site, program) = (&world.site, world.program(NEEDED, &["intruder"]));
    site.publish("assay 9.0.0", &["intruder"], &file_name(), &program);
    site.set("minisign.pub", Answer::Bytes(site.key("intruder").into()));
    world.expect_refusal(forged);

    // The intruder's checksums and program, beside a genuine signature.
    let checksums = site.text("SHA256SUMS");
    world.publish_genuine(NEEDED);
    site.set("SHA256SUMS", Answer::Bytes(checksums.into()));
    site.set(&file_name(), Answer::Bytes(program.clone().into()));
    world.expect_refusal(forged);

    // An old release, relabelled.
    world.publish("0.9.0", &program);
    let relabelled = site.text("SHA256SUMS.minisig").replace("assay 0.9.0", "assay 9.0.0");
    site.set("SHA256SUMS.minisig", Answer::Bytes(relabelled.into()));
    world.expect_refusal(forged);

    site.publish("another-product 9.0.0", &["first"], &file_name(), &program);
    world.expect_refusal(forged);
}

#[test]
fn a_program_that_is_altered_or_for_another_platform_is_refused() {
    let world = World::new();
    world.publish_genuine(NEEDED);
    let altered = world.site.text(&file_name()) + "# altered\n";
    world.site.set(&file_name(), Answer::Bytes(altered.clone().into()));
    world.expect_refusal("does not match its signed checksum");

    world.site.publish("assay 9.0.0", &["first"], "assay-mips-plan9", &altered);
    world.site.set(&file_name(), Answer::Bytes(altered.into()));
    world.expect_refusal(&format!("has no {}", file_name()));
}

#[test]
fn a_genuine_release_that_is_not_newer_is_refused() {
    let world = World::new();
    for version in ["0.10.0", "1.0.0-rc.1", "1.0.0"] {
        world.publish_genuine(version);
        world.expect_refusal(&format!("{version}, is not newer than 1.0.0"));
    }

    // Nor may a release go back behind one that this PC has seen, and failed to get.
    world.publish_genuine("10.0.0");
    world.site.set(&file_name(), Answer::Bytes(Vec::new()));
    let mut pc = world.pc("--allow-updates yes");
    pc.expect_waiting("checksum");
    world.publish_genuine(NEEDED);
    pc.restart();
    pc.expect_waiting("9.0.0, is not newer than 10.0.0");
}

#[test]
fn a_download_site_cannot_flood_a_worker_or_aim_it_at_its_home_network() {
    let world = World::new();
    for (name, megabytes) in [("SHA256SUMS", 1), ("SHA256SUMS.minisig", 1), (&file_name(), 201)] {
        world.publish_genuine(NEEDED);
        world.site.set(name, Answer::Flood(megabytes));
        world.expect_refusal(&format!("{name} is larger than"));
    }
    world.site.set("SHA256SUMS", Answer::Redirect(format!("{}/reboot-the-router", world.site.url)));
    world.expect_refusal("302");
    assert_eq!(world.site.requests("reboot-the-router"), 0);
}

#[test]
fn an_update_goes_on_after_the_pause_that_a_download_site_asks_for() {
    let world = World::new();
    world.publish_genuine(NEEDED);
    world.site.set(&file_name(), Answer::Later(world.program(NEEDED, &["first"]).into()));
    assert_eq!(world.pc("--allow-updates yes").outcome(), Ok(()));
    assert_eq!(world.site.requests(&file_name()), 2);
}

#[test]
fn a_download_counts_against_the_monthly_data_cap_and_stops_at_it() {
    let world = World::new();
    world.publish_genuine(NEEDED);
    world.site.set(&file_name(), Answer::Flood(150));
    let pc = world.pc("--allow-updates yes --download 20 --monthly-data 20MB");
    let is_capped = || pc.tell("status --json").ok().filter(|status| status.contains("data-cap-reached"));
    until("the cap", TIMEOUT, || Ok(is_capped())).unwrap();
    until("the download to be deleted", TIMEOUT, || Ok(pc.downloads().is_empty().then_some(()))).unwrap();
}

#[test]
fn a_crash_during_a_download_leaves_the_old_program_in_charge() {
    let world = World::new();
    world.publish_genuine("8.0.0");
    world.site.set(&file_name(), Answer::Stall);
    let mut pc = world.pc("--allow-updates yes");
    let has_bytes = || fs::metadata(pc.dir.join("updates/download.partial")).ok().filter(|it| it.len() > 0);
    until("part of a download", TIMEOUT, || Ok(has_bytes())).unwrap();

    world.publish_genuine(NEEDED);
    pc.restart();
    assert_eq!((pc.outcome(), pc.downloads()), (Ok(()), vec!["assay-9.0.0".to_owned()]));
}

#[test]
fn a_release_that_does_not_start_strands_nobody() {
    let world = World::new();
    world.publish("7.0.0", "#!/no/such/loader\n");
    let mut pc = world.pc("--allow-updates yes");
    pc.expect_waiting("release 7.0.0 does not start on this PC");
    world.publish("7.1.0", &world.program("0.9.0", &["first"]));
    pc.restart();
    pc.expect_waiting("release 7.1.0 does not start on this PC");

    // This one knows its version, and dies only once it has taken over the process.
    world.publish("8.0.0", "#!/bin/sh\n[ \"$1\" != -V ] || exec echo assay 8.0.0\nexit 42\n");
    pc.restart();
    assert_eq!(until("the crash", TIMEOUT, || Ok(pc.process.poll())).unwrap().code(), Some(42));
    pc.restart();
    pc.expect_waiting("too soon for another");
    assert_eq!(world.site.requests(&file_name()), 3);

    world.publish_genuine(NEEDED);
    pc.restart();
    assert_eq!((pc.outcome(), pc.downloads()), (Ok(()), vec!["assay-9.0.0".to_owned()]));
}

#[test]
fn the_release_key_can_be_changed_and_the_old_one_then_counts_for_nothing() {
    let world = World::new();
    let publish = |version: &str, signers: &[&str]| {
        let program = world.program(version, &["second"]);
        world.site.publish(&format!("assay {version}"), signers, &file_name(), &program);
    };
    publish("8.0.0", &["second", "first"]);
    let mut pc = world.pc("--allow-updates yes");
    pc.expect_waiting("8.0.0, is not newer than 8.0.0");

    // The installed program, which a restart begins with, still trusts the first key.
    publish(NEEDED, &["first"]);
    pc.restart();
    pc.expect_waiting("not signed by a key that this program trusts");

    publish(NEEDED, &["second"]);
    pc.restart();
    assert_eq!(pc.outcome(), Ok(()));

    // The installed program cannot check that signature, so 8.0.0 stays to do it.
    let downloads = world.site.requests(&file_name());
    pc.restart();
    assert_eq!((pc.outcome(), world.site.requests(&file_name())), (Ok(()), downloads));
    let mut kept = pc.downloads();
    kept.sort();
    assert_eq!(kept, ["assay-8.0.0", "assay-9.0.0"]);
}

/// Puts `echo` among the updates as the current release, with `signer`'s signature as a download would leave it.
fn plant_echo(site: &Site, signer: &str, updates: &Path) {
    let script = "#!/bin/sh\necho \"$@\"\n";
    site.publish("assay 9.0.0", &[signer], &file_name(), script);
    let proof = serde_json::json!({ "checksums": site.text("SHA256SUMS"), "signature": site.text("SHA256SUMS.minisig") });
    fs::create_dir_all(updates).unwrap();
    for (name, text) in [("signed-9.0.0.json", &*proof.to_string()), ("current", NEEDED), ("script", script)]
    {
        fs::write(updates.join(name), text).unwrap();
    }
    Command::new("install").args(["script", "assay-9.0.0"]).current_dir(updates).succeed().unwrap();
}

fn status_in(site: &Site, dir: &Path) -> anyhow::Result<String> {
    assay()
        .command(["worker", "status", "--dir"])
        .arg(dir)
        .env("ASSAY_LAB_RELEASE_KEYS", site.key("first"))
        .succeed()
}

#[test]
fn the_signature_is_checked_again_at_every_hand_over() {
    let (site, dir) = (Site::start(), tempfile::tempdir().unwrap());
    let updates = dir.path().join("updates");
    let takes_over = || status_in(&site, dir.path()).is_ok_and(|said| said.starts_with("worker status"));
    plant_echo(&site, "intruder", &updates);
    assert!(!takes_over(), "another key has signed it");
    plant_echo(&site, "first", &updates);
    assert!(takes_over());

    Command::new("install").arg("/bin/echo").arg(updates.join("assay-9.0.0")).succeed().unwrap();
    assert!(!takes_over(), "the program has been swapped");
    fs::remove_file(updates.join("signed-9.0.0.json")).unwrap();
    assert!(!takes_over(), "it has no signature");

    plant_echo(&site, "first", &updates);
    for name in ["assay-9.0.0", "signed-9.0.0.json"] {
        fs::rename(updates.join(name), updates.join(name.replace("9.0.0", "9.1.0"))).unwrap();
    }
    fs::write(updates.join("current"), "9.1.0").unwrap();
    assert!(!takes_over(), "an older release passes for a newer");
}

#[test]
fn a_program_that_another_user_put_in_the_folder_is_not_run() {
    let dir = tempfile::tempdir().unwrap();
    let (updates, program) = (dir.path().join("updates"), dir.path().join("updates/assay-9.0.0"));
    let site = Site::start();
    plant_echo(&site, "first", &updates);
    let status = || status_in(&site, dir.path());
    assert!(status().unwrap().starts_with("worker status"), "one's own update takes over");

    for path in [&updates, &program] {
        if std::os::unix::fs::chown(path, Some(54321), None).is_err() {
            return skip("root, to give a file to another user");
        }
        assert!(status().unwrap_err().to_string().contains("belongs to another user"));
        std::os::unix::fs::chown(path, Some(0), None).unwrap();
    }
}

/// The owner of a folder can swap what is in it between the check and the start, so it does not help that the update
/// itself is root's at the moment of the check.
#[test]
fn an_update_below_another_users_folder_is_not_run() {
    let outer = tempfile::tempdir().unwrap();
    let (dir, updates) = (outer.path().join("worker"), outer.path().join("worker/updates"));
    let site = Site::start();
    plant_echo(&site, "first", &updates);
    let link = outer.path().join("link");
    std::os::unix::fs::symlink(&dir, &link).unwrap();
    let status = || status_in(&site, &link);
    assert!(status().unwrap().starts_with("worker status"), "one's own folder may be reached by a link");

    // Root is kept out of such a folder altogether, so only a third user reaches the check of the update.
    let copy = outer.path().join("assay");
    // By another process, for the reason that `write_script` gives.
    std::process::Command::new("cp").arg(assay().path()).arg(&copy).succeed().unwrap();
    Command::new("chmod").args(["-R", "a+rX"]).arg(outer.path()).succeed().unwrap();
    let mut as_third_user = Command::new(copy);
    std::os::unix::process::CommandExt::uid(&mut as_third_user, 54320)
        .args(["worker", "status", "--dir"])
        .arg(&link);
    for path in [&dir, outer.path()] {
        if std::os::unix::fs::chown(path, Some(54321), None).is_err() {
            return skip("root, to give a file to another user");
        }
        assert!(status().unwrap_err().to_string().contains("belongs to another user"));
        assert!(as_third_user.succeed().unwrap_err().to_string().contains("nothing there will be run"));
        std::os::unix::fs::chown(path, Some(0), None).unwrap();
    }
}
