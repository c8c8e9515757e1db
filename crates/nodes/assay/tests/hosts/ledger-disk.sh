# Coordinators whose disks another program fills at once, and then again, so that the ballast's room is gone too.
. ./small-disks.sh

fill() { for n in $HOSTS; do on "h$n" sh -c "cat /dev/zero >>$DISK/other" 2>/dev/null || true; done; }
signal_coordinators() { for n in $HOSTS; do kill "-$1" "$(cat "h$n/assay-coordinator.pid")"; done; }
no_ledger_stopped() { ! grep "the ledger has stopped" h?/*coordinator*.log || fail "a coordinator has exited"; }
nothing_is_lost() {
    assay invitation list >listed
    while read -r name; do grep -q "$name" listed || fail "$name was confirmed, and is lost"; done <confirmed
}
written=0
write() {
    written=$((written + 1))
    timeout 15 assay invitation create "pc-$written-x" >/dev/null 2>&1 && echo "pc-$written-x" >>confirmed
}

init_grid_on_disks 100m

say "a write that meets the full disk takes the ballast's room"
# A coordinator that saw its disk half way through this would let go of its ballast, and the filling would take that room too.
signal_coordinators STOP
fill
signal_coordinators CONT
for _ in {1..20}; do write || fail "a write was not confirmed"; done
no_ledger_stopped

say "when that room is taken too, writes wait"
eventually has_some_room
fill
while write; do ((written < 2000)) || fail "the log never needed more room"; done
no_ledger_stopped

say "once there is room, the same coordinators carry on, and have lost nothing"
for n in $HOSTS; do on "h$n" rm $DISK/other; done
eventually write
eventually all_ready
nothing_is_lost
no_ledger_stopped

say "a coordinator that waits for room can be stopped"
fill && sleep 1 && fill
while write; do ((written < 4000)) || fail "the log never needed more room"; done
began=$SECONDS
on h1 systemctl stop assay-coordinator
((SECONDS - began < 10)) || fail "it did not stop"
for n in $HOSTS; do on "h$n" rm $DISK/other; done
on h1 systemctl start assay-coordinator
eventually all_ready

say "coordinators that die on a full disk start again in the ballast's room"
has_ballast() { find -L "/proc/$(cat "h$1/assay-coordinator.pid")/fd" -type f -links 0 -size +15M | grep . ; }
for n in $HOSTS; do eventually has_ballast $n; done
signal_coordinators STOP
fill
for n in $HOSTS; do
    (($(free_mb $n) == 0)) || fail "the disk is not full"
    on "h$n" systemctl kill assay-coordinator
    on "h$n" systemctl start assay-coordinator
done
eventually write
for n in $HOSTS; do kill -0 "$(cat "h$n/assay-coordinator.pid")" || fail "a coordinator did not start"; done
nothing_is_lost
no_ledger_stopped
