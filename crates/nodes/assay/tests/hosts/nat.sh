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
    counter from_relay {}
    chain out { type nat hook postrouting priority srcnat; oifname "wan" masquerade $2; }
    chain in { type filter hook input priority filter; iifname "wan" drop; }
    chain through {
        type filter hook forward priority filter;
        $3
        iifname "wan" ct state != { established, related } drop
        iifname "wan" ip saddr 198.51.100.100-198.51.100.199 counter name from_homes
        iifname "wan" meta l4proto tcp counter name from_relay
    }
}
EOF
    on "pc$1" sh -c 'echo $$ >$MACHINE/pid && exec assay worker run --dir $MACHINE/worker --cores 1 --upload 4 "$@"' \
        worker --invitation "$(invitation "home$1")" >"pc$1/worker.log" 2>&1 &
}

# counted COUNTER N...
counted() {
    for n in "${@:2}"; do on "router$n" nft list counter ip home "$1"; done | awk '/bytes/ { sum += $4 } END { print sum }'
}

# count_job READS N...: runs a job, and sets how many bytes those homes got each way. Only the relay speaks TCP to them.
count_job() {
    for n in "${@:2}"; do on "router$n" nft reset counters >/dev/null; done
    expect_result "$(submit "$1")" "$1"
    direct=$(counted from_homes "${@:2}") relayed=$(counted from_relay "${@:2}")
    say "$direct bytes went directly, and $relayed through the relay"
}

init_grid
reads reads.fa 1000000

say "ordinary NATs: holes are punched, and pieces go straight from home to home"
for n in 101 102 103; do home $n "" ""; done
eventually workers_online 3
count_job reads.fa 101 102 103
# No format holds a million random bases in less than 250 kB, and probes alone would be a few.
((direct > 100000)) || fail "no hole was punched"
# Connections start on the relay, which costs about 180 kB whatever the job. It takes a larger one to dwarf that.
reads more.fa 8000000
count_job more.fa 101 102 103
((direct > 500000 && direct > 3 * relayed)) || fail "the shuffle did not go straight from home to home"
for n in 101 102 103; do kill -KILL "$(cat pc$n/pid)"; done
eventually workers_online 0

say "NATs that pick a new port for each peer, and one that blocks UDP: the relay carries the pieces"
home 111 fully-random ""
home 112 fully-random ""
home 113 "" "meta l4proto udp drop"
eventually workers_online 3
count_job reads.fa 111 112 113
((relayed > 100000)) || fail "the pieces came by a way that was not counted"
((direct == 0)) || fail "these NATs should have left no direct path"
