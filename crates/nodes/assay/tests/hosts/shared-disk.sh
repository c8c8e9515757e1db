# Hosts whose ledger and store share one small disk, as they do once installed.
. ./small-disks.sh

# leave_free MB: another program takes all the rest.
leave_free() {
    for n in $HOSTS; do on "h$n" fallocate -l "$(($(free_mb $n) - $1))M" $DISK/other; done
}
make_room() { for n in $HOSTS; do on "h$n" rm -f $DISK/other $DISK/rest; done; }
is_freed() { for n in $HOSTS; do ! on "h$n" test -e "$DISK/notary/store/$1" || return 1; done; }
has_ended() { assay job status --json "$1" | grep -qE '"phase": *"(failed|finalized)"'; }
no_ledger_stopped() { ! grep "No space left" h?/*coordinator*.log || fail "a ledger could not be written"; }

init_grid_on_disks 500m
public pc 101
on pc assay worker run --dir $WORK/pc/worker --cores 1 --disk 100MB --upload unlimited --download unlimited \
    --invitation "$(invitation pc)" >pc/worker.log 2>&1 &
eventually workers_online 1
reads first.fa 200000
first=$(submit first.fa)
expect_result "$first" first.fa

say "an upload that no longer fits is refused, and leaves the ledger its room"
assay lab reads --bases 200M --seed 1 --out large.fa >/dev/null 2>&1
# The upload has been granted its room by the time that most of its reads come.
reads_that_lose_their_room() {
    head -n 200000 large.fa
    eventually has_granted >&2
    leave_free 28
    tail -n +200001 large.fa
}
has_granted() { assay cluster status | grep -qE "room: .* [0-9.]+ MB granted"; }
! timeout 120 assay job submit --trust-pipe --input-size 500MB --result-size 10MB - < <(reads_that_lose_their_room) 2>refusal ||
    fail "a job was acknowledged with nowhere to keep its input"
# Whether the door or a notary refuses depends on whether the disks have been measured since.
was_refused_with() {
    grep -qE "$1" refusal || fail "$(cat refusal)"
    for n in $HOSTS; do (($(free_mb $n) >= 16)) || fail "the notary has left only $(free_mb $n) MB"; done
}
was_refused_with "disk is full|too full: it lacks"

say "the door refuses once it knows of the full disks, and a notary while it does not"
free_room_is() { test "$(assay cluster status --json | grep -oP '"room":[^}]*"free_bytes": *\K-?[0-9]+')" "$@"; }
eventually free_room_is -lt 10000000
! timeout 120 assay job submit large.fa 2>refusal || fail "a job was acknowledged with nowhere to keep its input"
was_refused_with "too full: it lacks"
# What is in a notary's scratch counts as room.
for n in $HOSTS; do on "h$n" mv $DISK/other $DISK/notary/scratch; done
eventually free_room_is -gt 200000000
! timeout 120 assay job submit --result-size 10MB large.fa 2>refusal || fail "a job was acknowledged with nowhere to keep its input"
was_refused_with "disk is full"
for n in $HOSTS; do on "h$n" mv $DISK/notary/scratch/other $DISK; done
expect_result "$first" first.fa

say "when another program takes the rest, a job can still be deleted"
for n in $HOSTS; do on "h$n" fallocate -l "$(($(free_mb $n) - 2))M" $DISK/rest; done
eventually has_some_room
expect_result "$first" first.fa
assay job delete "$first" >/dev/null
eventually is_freed "$first"
no_ledger_stopped

say "an output that fits nowhere fails its job, and no other"
make_room
cat >endless.c <<'EOF'
#include "assay.h"
static uint64_t block[8192];
KERNEL(endless) { for (;; block[0]++) assay_write(0, block, sizeof block); }
EOF
"$HERE/../../../../../sdk/c/build" endless.c
printf '[[stage]]\nname = "endless"\nmodule = "endless.wasm"\ntasks = 1\nfiles = ["out"]\noutput_mib = 100000\n' >endless.toml
endless=$(assay job submit --pipeline endless.toml 2>submit.err) || fail "$(cat submit.err)"
expect_result "$(submit first.fa)" first.fa
eventually has_ended "$endless"
assay job explain "$endless" | grep "fits on no notary's disk" || fail "$(assay job explain "$endless")"
no_ledger_stopped
