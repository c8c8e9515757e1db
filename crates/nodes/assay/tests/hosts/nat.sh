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
        worker --invitation "$(invitation "home$1")" >"pc$1/worker.log" 2>&1 &
}

# count_job READS N...: runs a job, and sets how many bytes those homes got from each other, and through a notary.
count_job() {
    for n in "${@:2}"; do on "router$n" nft reset counters >/dev/null; done
    local before
    before=$(fleet forwarded_bytes)
    expect_result "$(submit "$1")" "$1"
    direct=$(for n in "${@:2}"; do on "router$n" nft list counter ip home from_homes; done | awk '/bytes/ { sum += $4 } END { print sum }')
    sleep 2 # The status may be that old.
    forwarded=$(($(fleet forwarded_bytes) - before))
    say "$direct bytes went directly, and $forwarded through a notary"
}
nats_are() { [ "$(fleet open) $(fleet punchable) $(fleet symmetric) $(fleet no_udp)" = "$1" ]; }

init_grid
reads reads.fa 1000000

say "ordinary NATs: holes are punched, and pieces go straight from home to home"
for n in 101 102 103; do home $n "" ""; done
eventually nats_are "0 3 0 0"
count_job reads.fa 101 102 103
# No format holds a million random bases in less than 250 kB, and knocks alone would be a few.
((direct > 100000)) || fail "no hole was punched"
((forwarded == 0)) || fail "a notary carried what the homes could"

say "every home gets a new address, and the shuffle still goes straight from home to home"
for n in 101 102 103; do
    on "router$n" sh -c "ip address flush dev wan && ip address add 198.51.100.$((n + 20))/24 dev wan &&
        ip route add default via 198.51.100.254"
done
has_moved() { grep -q "198.51.100.$(($1 + 20))" "pc$1/worker.log" && (($(grep -c 'joined the grid' "pc$1/worker.log") > 1)); }
for n in 101 102 103; do eventually has_moved $n; done
eventually nats_are "0 3 0 0"
reads more.fa 8000000
count_job more.fa 101 102 103
((direct > 500000 && forwarded == 0)) || fail "the shuffle did not go straight from home to home"
for n in 101 102 103; do kill -KILL "$(cat pc$n/pid)"; done
eventually workers_online 0

say "NATs that pick a new port for each peer, and one that blocks UDP: notaries forward the pieces"
home 111 fully-random ""
home 112 fully-random ""
home 113 "" "meta l4proto udp drop"
eventually nats_are "0 0 2 1"
count_job reads.fa 111 112 113
((forwarded > 100000)) || fail "the pieces came by a way that was not counted"
((direct == 0)) || fail "these NATs should have left no direct path"
