# Volunteers behind real NATs, which let nothing in that was not asked for. All homes use the same private address.
. ./world.sh

# home N MASQUERADE-FLAGS FORWARD-RULE: a router at 198.51.100.N, and a PC behind it that runs a worker.
home() {
    public "router$1" "$1"
    machine "pc$1"
    on "router$1" ip link add lan type veth peer name wan netns "${MACHINES[pc$1]}"
    on "router$1" sh -c 'ip address add 192.168.1.1/24 dev lan && ip link set lan up'
    on "router$1" sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
    on "pc$1" sh -c 'ip address add 192.168.1.2/24 dev wan && ip link set wan up && ip route add default via 192.168.1.1'
    on "router$1" nft -f - <<EOF
table ip home {
    counter from_homes {}
    chain out { type nat hook postrouting priority srcnat; oifname "wan" masquerade $2; }
    chain in { type filter hook input priority filter; iifname "wan" drop; }
    chain through {
        type filter hook forward priority filter;
        $3
        iifname "wan" ct state != { established, related } drop
        iifname "wan" ip saddr 198.51.100.100-198.51.100.199 counter name from_homes
    }
}
EOF
    on "pc$1" sh -c 'echo $$ >$MACHINE/pid && exec assay worker run --dir $MACHINE/worker --cores 1 --upload 4 "$@"' \
        worker --invitation "$(assay invitation create "home$1" 2>/dev/null | grep -o 'assay1-.*')" >"pc$1/worker.log" 2>&1 &
}

bytes_from_homes() {
    for n; do on "router$n" nft list counter ip home from_homes; done | awk '/bytes/ { sum += $4 } END { print sum }'
}

found_grid
reads reads.fa 1000000

say "ordinary NATs: holes are punched, and pieces go straight from home to home"
for n in 101 102 103; do home $n "" ""; done
eventually workers_online 3
expect_result "$(submit reads.fa)" reads.fa
direct=$(bytes_from_homes 101 102 103)
say "$direct bytes went directly"
# The shuffle is about 900 kB, and probes alone would be a few.
((direct > 100000)) || fail "no hole was punched"
for n in 101 102 103; do kill -KILL "$(cat pc$n/pid)"; done
eventually workers_online 0

say "NATs that pick a new port for each peer, and one that blocks UDP: the relay carries the pieces"
home 111 fully-random ""
home 112 fully-random ""
home 113 "" "meta l4proto udp drop"
eventually workers_online 3
expect_result "$(submit reads.fa)" reads.fa
direct=$(bytes_from_homes 111 112 113)
say "$direct bytes went directly"
((direct == 0)) || fail "these NATs should have left no direct path"
