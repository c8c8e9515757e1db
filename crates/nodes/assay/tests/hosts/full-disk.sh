# Notaries whose disks are really full: first one, and then all.
. ./world.sh

# small_disk N: gives hN's notary a disk of 60 MB.
small_disk() {
    on "h$1" systemctl stop assay-notary
    on "h$1" mount -t tmpfs -o size=60m,mode=777 tmpfs $DISK
    on "h$1" systemctl start assay-notary
}
# Files in that folder count as room, so the door sees nothing, and it is the notaries that must refuse.
fill() { on "h$1" sh -c "cat /dev/zero >$DISK/spool/ballast" 2>/dev/null || true; }
free() { on "h$1" rm $DISK/spool/ballast; }
jobs_listed() { assay job list --json | grep -o '"phase"' | wc -l; }

DISK=/var/lib/assay/notary
init_grid
for n in 1 2 3; do small_disk $n; done
eventually all_ready
public pc 101
on pc assay worker run --dir $WORK/pc/worker --cores 1 --upload unlimited --download unlimited \
    --invitation "$(assay invitation create pc 2>/dev/null | grep -o 'assay1-.*')" >pc/worker.log 2>&1 &
eventually workers_online 1

say "one full disk costs nothing"
fill 1
reads first.fa 200000
first=$(submit first.fa)
expect_result "$first" first.fa

say "with all full, a job is refused and says why, and what was saved is still served"
fill 2 && fill 3
reads second.fa 300000
! assay job submit --min-count 1 second.fa 2>refusal || fail "a job was acknowledged with nowhere to keep its input"
grep -q "disk is full" refusal || fail "$(cat refusal)"
[ "$(jobs_listed)" = 1 ] || fail "the refused submission left a job"
expect_result "$first" first.fa

say "once there is room, the same notaries carry on"
for n in 1 2 3; do free $n; done
expect_result "$(submit second.fa)" second.fa
