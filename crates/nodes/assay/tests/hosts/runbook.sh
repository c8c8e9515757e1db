# The operator's procedures in docs/, in turn, on one grid. The first job's result must outlive them all.
. ./world.sh
UNITS="assay-coordinator assay-notary"

still_works() {
    expect_result "$first" first.fa
    reads next.fa 20000
    expect_result "$(submit next.fa)" next.fa
}

says() { { assay "${@:2}" 2>&1 || true; } | grep "$1"; }
coordinators_ready() { [ "$(says '^coordinator-' cluster status | grep -cE ' (leader|ready)( \(old settings\))?$')" = 3 ]; }

say "initialise a grid"
init_grid
for n in 1 2 3; do
    assay worker run --dir "worker$n" --cores 1 --invitation "$(invitation "volunteer$n")" >"h1/worker$n.log" 2>&1 &
done
eventually workers_online 3
reads first.fa 20000
first=$(submit first.fa)
expect_result "$first" first.fa
assay job list --config /dev/null --api https://198.51.100.1:7400 --token x 2>refused.out && fail "trusted a stranger"
grep -qi certificate refused.out || fail "an unknown authority was not the reason: $(cat refused.out)"

say "no other user of a host can read the grid's secrets"
files=$(on h1 find /etc/assay /var/lib/assay -type f)
grep -q notary.toml <<<"$files" || fail "the settings were not found"
readable=$(on h1 setpriv --reuid nobody --regid nogroup --clear-groups sh -c 'while read -r f; do [ ! -r $f ] || echo $f; done' <<<"$files")
[ -z "$readable" ] || fail "anybody can read $readable"

say "change a setting, and install one host at a time, as for an upgrade"
old_token=$(sed -n 's/^root_token = "\(.*\)"/\1/p' grid/grid.toml)
sed -i "s/$old_token/a-new-root-token-for-this-test/" grid/grid.toml
assay reconfigure >/dev/null
for n in 1 2 3; do
    on "h$n" sh "grid/198.51.100.$n/install.sh"
    eventually all_ready
done
assay job list --token "$old_token" 2>/dev/null && fail "the old root token still works"
still_works

say "take a backup, go on working, and restore it on one host"
assay cluster begin-backup >/dev/null
for n in 1 2 3; do on "h$n" assay backup-host "backup$n.tar"; done
assay cluster end-backup >/dev/null
later=$(submit first.fa)
expect_result "$later" first.fa
restore() { on "h$1" sh -c "systemctl stop $UNITS && rm -rf /var/lib/assay/* && assay restore ${*:2} backup$1.tar"; }
restore 2 --this-host
on h2 systemctl start $UNITS
eventually all_ready
says finalized job status --api https://198.51.100.2:7400 "$later" >/dev/null || fail "the old disk forgot a job"

say "restore the whole grid"
incarnation=$(restore 1 --whole-grid)
for n in 2 3; do restore $n --whole-grid --incarnation "$incarnation"; done
for n in 1 2 3; do on "h$n" systemctl start $UNITS; done
eventually all_ready
still_works

say "lose a disk"
on h3 sh -c "systemctl kill $UNITS && rm -rf /var/lib/assay/* && systemctl start $UNITS"
eventually all_ready
still_works

say "a power cut, after which one host stays dead"
for n in 1 2 3; do on "h$n" systemctl kill $UNITS; done
for n in 1 2; do on "h$n" systemctl start $UNITS; done
eventually says "force recovery" cluster status
assay cluster recover --accept-data-loss >/dev/null 2>&1
eventually assay cluster status
still_works

say "replace the dead host"
assay replace-host 198.51.100.3 198.51.100.4 >/dev/null
public h4 4
for n in 1 2 4; do
    on "h$n" sh "grid/198.51.100.$n/install.sh"
done
eventually all_ready
still_works

say "add a host with a fourth notary"
cat >>grid/grid.toml <<TOML
[[notaries]]
name = "notary-3"
key = "$(od -An -N32 -tx1 /dev/urandom | tr -d ' \n')"
host = "198.51.100.5"
address = "198.51.100.5:7401"
dir = "/var/lib/assay/notary"
tls = { certificate = "/etc/assay/tls.crt", key = "/etc/assay/tls.key" }
TOML
assay reconfigure >/dev/null
public h5 5
for n in 1 2 4; do
    on "h$n" sh "grid/198.51.100.$n/install.sh"
    eventually coordinators_ready
done
on h5 sh grid/198.51.100.5/install.sh
eventually all_ready
says notary-3 cluster status >/dev/null || fail "the new notary is not listed"
still_works
