//! `worker install`, and opening the downloaded file, on a Linux desktop in a temporary home.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::Command,
};

use assay_lab::{Assay, RunToEnd, waiting::until};
use serde_json::Value;
use tempfile::TempDir;

use crate::{Reads, assay, cluster, volunteer::TIMEOUT, worker_page::drive};

/// Its name needs every kind of quoting.
const FOLDER: &str = r#"Ann's "PC" 100% $HOME"#;

/// A user whose `systemctl` and `xdg-open` only write down how they were called.
struct User {
    root: TempDir,
}

impl User {
    fn new(has_systemd: bool) -> Self {
        let user = Self { root: tempfile::tempdir().unwrap() };
        // It starts nothing, and says so.
        let systemctl = format!("[ $2 != start ] && {has_systemd}");
        for (name, outcome) in [("systemctl", &systemctl[..]), ("xdg-open", "true")] {
            crate::write_script(&user.path(name), &format!("echo \"$@\" >>$0.calls\n{outcome}"));
        }
        user
    }

    fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn dir(&self) -> PathBuf {
        self.path(FOLDER).join("assay/worker")
    }

    fn runs(&self, mut command: Command) -> anyhow::Result<String> {
        command.env("PATH", format!("{}:/usr/bin:/bin", self.root.path().display())).env("DISPLAY", ":0");
        command.env("XDG_CONFIG_HOME", self.path("config")).env("XDG_DATA_HOME", self.path(FOLDER));
        command.env("ASSAY_PAUSE_ON_BATTERY", "no").env_remove("ASSAY_WORKER_DIR").succeed()
    }

    fn tells_worker(&self, words: &str) -> String {
        self.runs(assay().command(["worker"].into_iter().chain(words.split_whitespace()))).unwrap()
    }

    fn await_state(&self, state: &str) -> Value {
        let status = || serde_json::from_str::<Value>(&self.tells_worker("status --json")).ok();
        until(state, TIMEOUT, || Ok(status().filter(|status| status["state"] == state))).unwrap()
    }
}

impl Drop for User {
    fn drop(&mut self) {
        let _ = self.runs(assay().command(["worker", "stop"]));
    }
}

fn command(program: &str, args: &[&str], file: &Path) -> Command {
    let mut command = Command::new(program);
    command.args(args).arg(file);
    command
}

#[test]
fn an_installed_worker_starts_at_login_after_the_download_is_deleted_and_uninstall_undoes_it() {
    let (mut cluster, reads, user) = (cluster("--workers 0"), Reads::new("200K", 1), User::new(false));
    let invitation = cluster.command(["invitation", "create", "ann"]).succeed().unwrap();
    let download = user.path("download");
    user.runs(command("cp", &[env!("CARGO_BIN_EXE_assay")], &download)).unwrap();
    let install = ["worker", "install", "--upload", "3", "--invitation", invitation.trim()];
    user.runs(Assay::at(&download).command(install)).unwrap();
    cluster.await_workers(1).unwrap();
    user.tells_worker("stop");
    fs::remove_file(download).unwrap();

    // GNOME starts the entries with this same library.
    let entry = user.path("config/autostart/assay-worker.desktop");
    user.runs(command("gio", &["launch"], &entry)).unwrap();
    assert_eq!(user.await_state("running")["settings"]["upload"], "3");
    reads.expect_result(&cluster, reads.submit(&cluster, ""));

    user.tells_worker("uninstall");
    user.await_state("stopped");
    assert!([entry, user.dir().join("bin"), user.dir().join("shelf")].iter().all(|path| !path.exists()));

    user.tells_worker("open");
    user.await_state("paused");
    user.tells_worker("resume");
    user.await_state("running");
}

#[test]
fn under_systemd_the_worker_is_installed_as_a_user_unit() {
    let (user, dir) = (User::new(true), tempfile::tempdir().unwrap());
    let dir = dir.path().join("Ann 100% $HOME");
    let worker = |verb| {
        let mut worker = command(env!("CARGO_BIN_EXE_assay"), &["worker", verb, "--dir"], &dir);
        worker.env("HTTPS_PROXY", "http://ann:a%40$b@127.0.0.1:3128");
        user.runs(worker).unwrap()
    };
    worker("install");
    worker("stop");
    let unit = user.path("config/systemd/user/assay-worker.service");
    assert!(fs::read_to_string(&unit).unwrap().contains("Ann 100%% $$HOME\"\n"));
    assert!(
        fs::read_to_string(&unit).unwrap().contains("\"https_proxy=http://ann:a%%40$b@127.0.0.1:3128\"\n")
    );
    // This also checks that the unit's program exists.
    user.runs(command("systemd-analyze", &["verify"], &unit)).unwrap();

    user.runs(assay().command(["worker", "uninstall"])).unwrap_err();
    assert!(unit.exists(), "it belongs to the worker in another folder");
    worker("uninstall");
    let calls = fs::read_to_string(user.path("systemctl.calls")).unwrap();
    for verb in ["enable", "start", "disable"] {
        assert!(calls.contains(&format!("--user {verb} assay-worker.service")), "{calls}");
    }
    assert!(!unit.exists());
}

#[test]
fn uninstall_finds_the_login_entry_however_the_folder_is_spelt() {
    for (has_systemd, entry) in
        [(true, "config/systemd/user/assay-worker.service"), (false, "config/autostart/assay-worker.desktop")]
    {
        let user = User::new(has_systemd);
        let worker = |verb, dir: &str| {
            user.runs(command(env!("CARGO_BIN_EXE_assay"), &["worker", verb, "--dir"], &user.path(dir)))
                .unwrap()
        };
        let name = r"a\b `100%` $HOME";
        std::os::unix::fs::symlink(name, user.path("link")).unwrap();
        worker("install", &format!("{name}/"));
        assert!(user.path(entry).exists());
        worker("uninstall", "link");
        assert!(!user.path(entry).exists());
    }
}

/// The second waits for the folder, and gets it as soon as the first has stopped.
#[test]
fn stop_ends_both_of_two_workers_that_were_started_together() {
    let user = User::new(false);
    for _ in 0..3 {
        std::thread::scope(|scope| {
            let start = || _ = user.runs(assay().command(["worker", "start"]));
            scope.spawn(start);
            scope.spawn(start);
        });
        user.runs(command("timeout", &["60", env!("CARGO_BIN_EXE_assay"), "worker"], "stop".as_ref()))
            .unwrap();
        std::thread::sleep(std::time::Duration::from_secs(2));
        assert!(user.tells_worker("status --json").contains(r#""stopped""#));
    }
}

#[test]
fn the_page_installs_and_uninstalls_too() {
    let user = User::new(false);
    let (link, entry) = (user.tells_worker("open"), user.path("config/autostart/assay-worker.desktop"));
    drive(
        link.trim(),
        "await says('Lend this PC'); limits.starts_at_login.click(); save.click(); await says('Saved');",
    );
    assert!(entry.exists());
    fs::create_dir(user.dir().join("shelf")).unwrap();
    fs::create_dir(user.dir().join("updates")).unwrap();
    drive(
        link.trim(),
        "await says('Uninstall'); confirm = () => true; uninstall.click(); await says('is uninstalled');",
    );
    assert!(!user.dir().join("updates").exists());
    user.await_state("stopped");
    assert!([entry, user.dir().join("bin"), user.dir().join("shelf")].iter().all(|path| !path.exists()));
}

#[test]
fn opening_a_newer_download_replaces_the_installed_release_and_an_older_one_does_not() {
    let user = User::new(false);
    let releases_after = |release, verb| {
        let mut download = assay().command(["worker", verb]);
        download.env("ASSAY_LAB_RELEASE", release);
        user.runs(download).unwrap();
        let running = user.await_state("needs-invitation")["release"].as_str().unwrap().to_owned();
        [running, fs::read_to_string(user.dir().join("bin/assay.release")).unwrap()]
    };
    assert_eq!(releases_after("1.9.0", "install"), ["1.9.0"; 2]);
    assert_eq!(releases_after("1.10.0", "open"), ["1.10.0"; 2]);
    assert_eq!(releases_after("1.9.0", "open"), ["1.10.0"; 2]);
}

#[test]
fn a_double_click_opens_the_page_and_puts_its_token_on_no_command_line() {
    let user = User::new(false);
    let double_click = || user.runs(assay().command([""; 0])).unwrap().trim().to_owned();
    let link = double_click();
    user.await_state("needs-invitation");
    assert_eq!(double_click(), link, "a second worker was started");

    let calls = || fs::read_to_string(user.path("xdg-open.calls")).ok();
    let opened =
        until("the browser", TIMEOUT, || Ok(calls().and_then(|it| it.lines().next().map(PathBuf::from))))
            .unwrap();
    assert!(fs::read_to_string(&opened).unwrap().contains(&link) && link.contains("#token="));
    assert_eq!(fs::metadata(opened).unwrap().permissions().mode() & 0o077, 0);
}

#[test]
fn root_starts_and_installs_nothing_in_another_users_folder() {
    use std::os::unix::fs::{lchown, symlink};
    let top = tempfile::tempdir().unwrap();
    let path = |name: &str| top.path().join(name);
    ["theirs", "roots", "home"].iter().for_each(|name| std::fs::create_dir(path(name)).unwrap());
    std::fs::write(path("precious"), "kept").unwrap();
    symlink(path("precious"), path("theirs/worker.log")).unwrap();
    symlink(path("roots"), path("their-link")).unwrap();
    symlink("their-link", path("roots-link")).unwrap();
    if ["theirs", "their-link"].iter().any(|name| lchown(path(name), Some(54321), None).is_err()) {
        return crate::skip("root, to give a folder to another user");
    }
    for dir in ["theirs", "theirs/new", "their-link", "roots-link/new"].map(path) {
        let run = |verb| {
            let mut command = crate::assay().command(["worker", verb, "--dir"]);
            command.arg(&dir).env("HOME", path("home")).env_remove("XDG_CONFIG_HOME").succeed()
        };
        let started = run("start");
        _ = run("stop");
        assert_eq!(std::fs::read_to_string(path("precious")).unwrap(), "kept");
        for refusal in [started, run("install"), run("set"), run("leave")] {
            assert!(refusal.unwrap_err().to_string().contains("sudo -u '#54321'"), "{}", dir.display());
        }
    }
    assert_eq!([path("roots"), path("home")].map(|dir| crate::files_in(&dir).len()), [0, 0]);
}

#[test]
fn no_program_is_registered_in_a_folder_where_another_user_could_swap_it() {
    let (cluster, user) = (cluster("--coordinators 1 --notaries 1 --workers 0"), User::new(true));
    let invitation = cluster.command(["invitation", "create", "ann"]).succeed().unwrap();
    fs::create_dir_all(user.dir()).unwrap();
    for path in user.dir().ancestors().take_while(|path| path.starts_with(&user.root)) {
        fs::set_permissions(path, fs::Permissions::from_mode(if path == user.dir() { 0o777 } else { 0o755 }))
            .unwrap();
    }
    let refusal = user.runs(assay().command(["worker", "install", "--invitation", invitation.trim()]));
    assert!(refusal.unwrap_err().to_string().contains("could swap the program"));
}

#[test]
fn a_command_that_misses_the_installed_workers_folder_fails_and_names_it() {
    let user = User::new(false);
    let (installed, mistyped) = (user.path("installed"), user.path("mistyped"));
    let worker = |verb, dir| user.runs(command(env!("CARGO_BIN_EXE_assay"), &["worker", verb, "--dir"], dir));
    worker("install", &installed).unwrap();
    worker("stop", &installed).unwrap();
    let without_dir = |words: &str| user.runs(assay().command(words.split(' ')));
    let second = user.path("second");
    worker("open", &second).and_then(|_| worker("stop", &second)).unwrap();
    let outcomes = [
        without_dir("worker uninstall"),
        without_dir("worker set --cores 1"),
        worker("uninstall", &mistyped),
        worker("set", &mistyped),
    ];
    for outcome in outcomes {
        let refusal = outcome.unwrap_err().to_string();
        assert!(refusal.contains(installed.to_str().unwrap()), "{refusal}");
    }
    worker("set", &second).and_then(|_| worker("uninstall", &second)).unwrap();
    assert!(user.path("config/autostart/assay-worker.desktop").exists());
    worker("uninstall", &installed).unwrap();
    assert!(worker("uninstall", &mistyped).unwrap_err().to_string().contains("no worker has run in"));
    without_dir("worker uninstall").unwrap();
}

#[test]
fn start_refuses_a_worker_whose_shelf_is_a_link() {
    let user = User::new(false);
    ["start", "stop"].iter().for_each(|verb| _ = user.tells_worker(verb));
    std::os::unix::fs::symlink("elsewhere", user.dir().join("shelf")).unwrap();
    let said = user.runs(assay().command(["worker", "start"])).unwrap_err().to_string();
    assert!(said.contains("shelf is a link"), "{said}");
}
