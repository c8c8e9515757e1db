//! The operator's and the volunteers' own commands, on machines made of Linux namespaces: see `hosts/world.sh`.

#![cfg(target_os = "linux")]

#[path = "support/skip.rs"]
mod skip;

use std::process::Command;

/// Everything that a script makes, processes included, dies with these namespaces.
const ISOLATION: [&str; 6] = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"];
const PROBE: &str = "ip link add br0 type bridge && nft add table ip t && grep -q overlay /proc/filesystems";

fn play(script: &str) {
    let probe = Command::new("unshare").args(ISOLATION).args(["sh", "-c", PROBE]).output();
    if !probe.is_ok_and(|probe| probe.status.success()) {
        return skip::skip("root, network namespaces, overlayfs, iproute2 and nftables");
    }
    let played = Command::new("unshare")
        .args(ISOLATION)
        .args(["bash", script])
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/hosts"))
        .env("ASSAY", env!("CARGO_BIN_EXE_assay"))
        .output()
        .unwrap();
    println!("{}", String::from_utf8_lossy(&played.stdout));
    assert!(played.status.success(), "{}", String::from_utf8_lossy(&played.stderr));
}

#[test]
fn jobs_finalize_with_every_worker_behind_a_nat() {
    play("nat.sh");
}

#[test]
fn no_setting_is_replaced_before_its_successor_is_synced() {
    play("unsynced.sh");
}

#[test]
fn the_runbook_works() {
    play("runbook.sh");
}

#[test]
fn a_grid_of_one_host_grows_retires_that_host_and_rotates_its_secrets() {
    play("grow.sh");
}

#[test]
fn a_rotation_is_not_finished_beside_hosts_that_still_have_the_old_authoritys_certificates() {
    play("authority.sh");
}

#[test]
fn jobs_go_on_beside_a_leader_with_closed_ports_and_while_hosts_are_added() {
    play("half-added.sh");
}

#[test]
fn no_edit_full_disk_or_old_copy_of_the_operators_folder_harms_the_grid() {
    play("folders.sh");
}

#[test]
fn the_printed_steps_take_three_hosts_to_five_and_back_through_crashes() {
    play("resize.sh");
}

#[test]
fn replacing_every_disk_in_turn_over_slow_links_loses_nothing_and_a_real_loss_is_reported() {
    play("replace-disks.sh");
}

#[test]
fn a_notary_that_is_cut_off_from_its_peers_withdraws_but_still_serves_results() {
    play("cut-off.sh");
}

#[test]
fn homes_behind_one_carriers_nat_have_their_outputs_forwarded() {
    play("carrier.sh");
}

#[test]
fn a_notary_whose_firewall_keeps_out_the_workers_is_named_and_jobs_go_on_without_it() {
    play("firewall.sh");
}

#[test]
fn of_six_notaries_that_are_split_in_halves_one_half_withdraws_and_jobs_and_fetches_go_on() {
    play("split.sh");
}

#[test]
fn a_worker_keeps_to_its_rates_on_the_wire() {
    play("rates.sh");
}

#[test]
fn a_worker_without_a_limit_finds_its_lines_rate_keeps_the_queue_short_and_yields_to_its_owner() {
    play("line.sh");
}

#[test]
fn a_laptop_keeps_other_users_out_pauses_on_battery_and_keeps_to_its_data_cap_on_the_wire() {
    play("laptop.sh");
}

#[test]
fn workers_without_root_call_no_third_party_and_can_hide_behind_the_notaries() {
    play("privacy.sh");
}

#[test]
fn a_full_notary_disk_refuses_new_jobs_and_loses_nothing() {
    play("full-disk.sh");
}

#[test]
fn a_new_disk_that_is_too_small_for_its_share_stops_no_later_backup() {
    play("small-disk-backup.sh");
}

#[test]
fn the_ledger_has_room_whatever_fills_the_disk_that_it_shares_with_the_store() {
    play("shared-disk.sh");
}

#[test]
fn a_full_disk_delays_the_ledger_and_stops_no_coordinator() {
    play("ledger-disk.sh");
}

#[test]
fn a_volunteer_works_through_an_offices_proxy_or_is_told_what_is_wrong_with_it() {
    play("office.sh");
}
