//! The operator's folder is lost, and an old copy is brought up to date from the hosts' settings, with omissions.

use std::{fs, path::Path};

use clap::{Args, FromArgMatches};

use crate::{Grid, GridStatus, Node, changes::Secret, folder::OperatorFolder, install::CheckInstall};

fn node(name: &str) -> Node {
    Node::new(name.into(), ([127, 0, 0, 1], 7400).into(), "/nonexistent".into())
}

fn new_grid() -> Grid {
    Grid::new(["a", "b", "c"].map(node).into(), vec![node("notary")])
}

fn settings(grid: &Grid) -> assay_coordinator::Config {
    grid.coordinator_config(&grid.coordinators[0])
}

fn replace(grid: &mut Grid, name: &str) {
    grid.replace(|_, old| (old.name == name).then(|| node(name))).unwrap();
}

fn finish_rotation(grid: &mut Grid) -> anyhow::Result<()> {
    let nobody = assay_api::ClusterStatus {
        stale: false,
        room: Default::default(),
        grid_key: grid.grid_key.id(),
        coordinators: Vec::new(),
        notaries: Vec::new(),
        fleet: Default::default(),
        format: 3,
        store: None,
        backup: None,
        retention_paused: false,
        forgotten_jobs: Vec::new(),
        workers_by_program: Default::default(),
    };
    grid.finish_rotation(&GridStatus([nobody.clone(), nobody]))
}

/// Installs `new` on a host that has `old`, and returns the refusal.
fn refusal_to_install(new: &Grid, old: &Grid, flags: &[&str]) -> Option<String> {
    let dirs = [new, old].map(|grid| {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("coordinator.toml"), toml::to_string(&settings(grid)).unwrap()).unwrap();
        fs::write(dir.path().join("formatted"), "").unwrap();
        dir
    });
    refusal_of_folder(dirs[0].path(), dirs[1].path(), flags)
}

fn refusal_of_folder(new: &Path, installed: &Path, flags: &[&str]) -> Option<String> {
    let words = [new, installed].into_iter().map(|dir| dir.to_str().unwrap()).chain(flags.iter().copied());
    let matches =
        CheckInstall::augment_args(clap::Command::new("check").no_binary_name(true)).get_matches_from(words);
    CheckInstall::from_arg_matches(&matches).unwrap().run().err().map(|why| why.to_string())
}

#[test]
fn a_mended_folder_gives_out_no_member_id_twice() {
    let mut grid = new_grid();
    replace(&mut grid, "c");
    for member_ids_used in [None, Some(3)] {
        let mut mended = Grid { member_ids_used, ..grid.clone() };
        assert_eq!(refusal_to_install(&mended, &grid, &[]), None);
        replace(&mut mended, "c");
        assert_eq!(settings(&mended).member_ids, [0, 1, 4]);
    }

    // The highest id has left, so only the hosts' count tells of it.
    grid.add(vec![node("d")], Vec::new()).unwrap();
    grid.coordinators.pop();
    let mended = Grid { member_ids_used: None, ..grid.clone() };
    assert!(refusal_to_install(&mended, &grid, &[]).unwrap().contains("member_ids_used"));
    let moved = Grid { store_moves: Some(1), ..grid.clone() };
    assert!(refusal_to_install(&grid, &moved, &[]).unwrap().contains("store_moves"));

    grid.coordinators[1].member_id = Some(3);
    assert!(settings(&grid).check().is_err());
}

#[test]
fn a_mended_folder_retires_no_key_that_is_in_use_and_can_rotate_again() {
    let mut grid = new_grid();
    let first_key = grid.grid_key.clone();
    grid.begin_rotation(Secret::SigningKey).unwrap();
    let old_next_key = grid.next_grid_key.clone();
    // The copy is from before the rotation, from its middle, or from the middle of the one before.
    let mut copies = vec![Grid { next_grid_key: None, ..grid.clone() }];
    for _ in 0..2 {
        finish_rotation(&mut grid).unwrap();
        copies.push(Grid { next_grid_key: old_next_key.clone(), ..grid.clone() });
        grid.begin_rotation(Secret::SigningKey).unwrap();
    }
    for mut mended in copies {
        assert!(
            finish_rotation(&mut mended.clone())
                .unwrap_err()
                .to_string()
                .contains("no rotation is under way")
        );
        mended.begin_rotation(Secret::SigningKey).unwrap();
        finish_rotation(&mut mended).unwrap();
        settings(&mended).check().unwrap();
        assert!(mended.roster().descends_from(first_key.id()));
    }
    assert!(settings(&Grid { grid_key: first_key, ..grid }).check().is_err());
}

#[test]
fn a_grid_that_has_lost_every_ledger_is_told_how_to_begin_again() {
    let grid = new_grid();
    assert!(refusal_to_install(&grid, &grid, &["--new-grid"]).unwrap().contains("/formatted on each host"));
}

#[test]
fn a_grid_is_not_installed_over_anothers_data_that_names_no_grid() {
    let (data, [mut ours, mut trial]) = (tempfile::tempdir().unwrap(), [new_grid(), new_grid()]);
    [&mut ours, &mut trial].into_iter().for_each(|grid| grid.coordinators[0].dir = data.path().into());
    assert_eq!(refusal_to_install(&ours, &trial, &[]), None);
    fs::write(data.path().join("log.redb"), "").unwrap();
    assert!(refusal_to_install(&ours, &trial, &[]).unwrap().contains("installed here before"));
}

#[test]
fn a_mended_folder_brings_no_replaced_authority_back() {
    [true, false].into_iter().for_each(mend_after_a_new_authority);
}

/// Releases before 0.7.0 kept no count.
fn mend_after_a_new_authority(is_counted: bool) {
    let dir = tempfile::tempdir().unwrap();
    let [lost, copy] = ["lost", "copy"].map(|name| OperatorFolder(dir.path().join(name)));
    lost.initialize(&["192.0.2.1".parse().unwrap()], 7400, 443, &[]).unwrap();
    assert!(std::process::Command::new("cp").arg("-a").args([&lost.0, &copy.0]).status().unwrap().success());
    let mended = Grid { authorities_replaced: None, ..lost.replace_authority().unwrap() };
    for name in ["grid.toml", "grid.applied.toml"] {
        fs::write(copy.0.join(name), toml::to_string(&mended).unwrap()).unwrap();
    }
    copy.reconfigure(false).unwrap();
    if !is_counted {
        for name in ["authorities-replaced", "own-authority"] {
            fs::remove_file(lost.0.join("192.0.2.1").join(name)).unwrap();
        }
    }
    let refusal = || refusal_of_folder(&copy.0.join("192.0.2.1"), &lost.0.join("192.0.2.1"), &[]);
    let count = format!("authorities_replaced = {}", u32::from(is_counted));
    assert!(
        refusal()
            .unwrap()
            .contains(&format!("`{count}` at the top of grid.toml, run `assay replace-authority`"))
    );
    let grid = copy.0.join("grid.toml");
    fs::write(&grid, format!("{count}\n{}", fs::read_to_string(&grid).unwrap())).unwrap();
    copy.replace_authority().unwrap();
    assert_eq!(refusal(), None);
}

#[test]
fn a_host_changes_to_an_outside_authority_and_to_another_and_back() {
    let dir = tempfile::tempdir().unwrap();
    let [grid, first, second] = ["grid", "first", "second"].map(|name| {
        let operator = OperatorFolder(dir.path().join(name));
        operator.initialize(&["192.0.2.1".parse().unwrap()], 7400, 443, &[]).unwrap();
        operator
    });
    let (folder, installed) = (grid.0.join("192.0.2.1"), tempfile::tempdir().unwrap());
    let install = || {
        assert_eq!(refusal_of_folder(&folder, installed.path(), &[]), None);
        for file in fs::read_dir(&folder).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), installed.path().join(file.file_name())).unwrap();
        }
    };
    let bring = |outside: &OperatorFolder| {
        fs::copy(outside.0.join("192.0.2.1/tls.crt"), folder.join("tls.crt")).unwrap();
        install();
    };
    install();
    bring(&first);
    bring(&second);
    fs::remove_file(folder.join("tls.crt")).unwrap();
    grid.reconfigure(false).unwrap();
    install();
    grid.replace_authority().unwrap();
    install();
    bring(&first);
    grid.replace("192.0.2.1", &"192.0.2.1".parse().unwrap()).unwrap();
    install();
}

#[cfg(unix)]
#[test]
fn no_check_of_an_install_takes_a_failed_look_for_a_missing_file() {
    let dir = tempfile::tempdir().unwrap();
    let operator = OperatorFolder(dir.path().join("grid"));
    operator.initialize(&["192.0.2.1".parse().unwrap()], 7400, 443, &[]).unwrap();
    let folder = operator.0.join("192.0.2.1");
    for name in ["formatted", "authorities-replaced", "own-authority", "notary.toml"] {
        let installed = tempfile::tempdir().unwrap();
        fs::copy(folder.join("coordinator.toml"), installed.path().join("coordinator.toml")).unwrap();
        let refusal = || refusal_of_folder(&folder, installed.path(), &["--new-grid"]);
        assert_eq!(refusal(), None);
        // A link to itself fails every look, even root's.
        std::os::unix::fs::symlink(name, installed.path().join(name)).unwrap();
        assert!(refusal().is_some(), "{name}");
    }
}

#[test]
fn a_host_takes_its_replacements_folder_and_no_other_hosts() {
    let grid = new_grid();
    let (mut neighbours, mut replaced) = (grid.clone(), grid.clone());
    neighbours.coordinators.swap(0, 1);
    assert!(refusal_to_install(&neighbours, &grid, &[]).unwrap().contains("another host's folder"));
    replace(&mut replaced, "a");
    assert_eq!(refusal_to_install(&replaced, &grid, &[]), None);
}
