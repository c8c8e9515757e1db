# Whom the grid's programs talk to, and what volunteers learn of each other. No worker here has root.
. ./world.sh

# Whatever is meant for the rest of the world, name servers and routers included, comes to this namespace.
nft -f - <<RULES
table inet world {
    set strays { type ipv4_addr . inet_service; flags dynamic; }
    chain everything {
        type filter hook prerouting priority raw;
        iifname "internet" ip daddr != 198.51.100.254 add @strays { ip daddr . th dport } drop
        iifname "internet" ct state new add @strays { ip daddr . th dport } drop
    }
}
RULES
# Packets that only cross the bridge are not ours.
[ ! -e /proc/sys/net/bridge ] || echo 0 >/proc/sys/net/bridge/bridge-nf-call-iptables
strays() { nft list set inet world strays | grep -oE '[0-9.]{7,} \. [0-9]+' || true; }

# pc N FLAG...
pc() {
    public "pc$1" "$1"
    install -d -o nobody "pc$1/home"
    on "pc$1" setpriv --reuid nobody --regid nogroup --clear-groups --no-new-privs \
        env -u XDG_DATA_HOME HOME="$WORK/pc$1/home" ASSAY_LOG=info,assay=trace \
        assay worker run --cores 1 --upload 4 --invitation "$(invitation "pc$1")" "${@:2}" >"pc$1/worker.log" 2>&1 &
}

init_grid
pc 101
pc 102
pc 103 --relay-only
eventually workers_online 3
reads reads.fa 2000000
expect_result "$(assay job submit --min-count 1 --mappers 12 --reducers 12 reads.fa 2>/dev/null)" reads.fa

say "nothing was sent to anybody outside the grid"
[ -z "$(strays)" ] || fail "packets went to $(strays)"
on pc101 getent hosts example.org || true
strays | grep -q $NAME_SERVER || fail "a stray packet would not have been seen"

say "a volunteer's peers learn its address, unless it uses no UDP"
hidden=$(grep -oP 'worker \K[0-9a-f]{8}(?=[0-9a-f]* will use)' pc103/worker.log)
grep -q "a holder is listed.*$hidden" pc10[12]/worker.log || fail "nobody was told of the hidden worker"
grep -q "fetched holder=NodeId($hidden.*piece=Output" pc10[12]/worker.log || fail "nobody fetched an output of the hidden worker"
grep -q '198\.51\.100\.102' pc101/worker.log || fail "the log would not have shown an address"
! grep -m 1 '198\.51\.100\.103' pc10[12]/worker.log || fail "its address came out"
