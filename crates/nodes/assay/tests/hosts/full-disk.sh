# Notaries whose disks are really full: first one, and then all.
. ./world.sh

# small_disk N: gives hN's notary a disk of 60 MB.
small_disk() {
    on "h$1" systemctl stop assay-notary
    on "h$1" mount -t tmpfs -o size=60m,mode=777 tmpfs $DISK
    on "h$1" systemctl start assay-notary
}
fill() { on "h$1" sh -c "cat /dev/zero >$BALLAST" 2>/dev/null || true; }
free() { on "h$1" rm "$BALLAST"; }
jobs_listed() { assay job list --json | grep -o '"phase"' | wc -l; }

DISK=/var/lib/assay/notary
init_grid
for n in 1 2 3; do small_disk $n; done
eventually all_ready
public pc 101
on pc assay worker run --dir $WORK/pc/worker --cores 1 --upload unlimited --download unlimited \
    --invitation "$(assay invitation create pc 2>/dev/null | grep -o 'assay1-.*')" >pc/worker.log 2>&1 &
eventually workers_online 1

# fill_and_free JOBS_BEFORE REFUSAL
fill_and_free() {
    say "one full disk costs nothing"
    fill 1
    first=$(submit first.fa)
    expect_result "$first" first.fa

    say "with all full, a job is refused and says why, and what was saved is still served"
    fill 2 && fill 3
    ! assay job submit --min-count 1 second.fa 2>refusal || fail "a job was acknowledged with nowhere to keep its input"
    grep -qE "$2" refusal || fail "$(cat refusal)"
    [ "$(jobs_listed)" = $(($1 + 1)) ] || fail "the refused submission left a job"
    expect_result "$first" first.fa

    say "once there is room, the same notaries carry on"
    for n in 1 2 3; do free $n; done
    expect_result "$(submit second.fa)" second.fa
}
reads first.fa 200000
reads second.fa 300000
# Files in `spool` count as room, so the notaries must refuse. The door sees any other file, once the disks have been measured.
BALLAST=$DISK/spool/ballast
fill_and_free 0 "disk is full"
BALLAST=$DISK/ballast
fill_and_free 2 "disk is full|too full: it lacks"
