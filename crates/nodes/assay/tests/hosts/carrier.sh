# Four homes, each behind its own router, and all behind one carrier's NAT that does not loop packets back.
. ./world.sh

nat() {
    on "$1" sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
    on "$1" nft -f - <<RULES
table ip nat {
    chain out { type nat hook postrouting priority srcnat; oifname "wan" masquerade; }
    chain in { type filter hook input priority filter; drop; }
    chain through { type filter hook forward priority filter; iifname "wan" ct state != { established, related } drop; }
}
RULES
}

# below ROUTER MACHINE LINK SUBNET: a new machine at SUBNET.2, behind the router.
below() {
    machine "$2"
    on "$1" ip link add "$3" type veth peer name wan netns "${MACHINES[$2]}"
    on "$1" sh -c "ip address add $4.1/24 dev $3 && ip link set $3 up"
    on "$2" sh -c "ip address add $4.2/24 dev wan && ip link set wan up && ip route add default via $4.1"
}

init_grid
public carrier 100 && nat carrier
for n in 101 102 103 104; do
    below carrier "router$n" "home$n" "100.64.$n" && nat "router$n"
    below "router$n" "pc$n" lan 192.168.1
    on "pc$n" sh -c 'exec assay worker run --dir $MACHINE/worker --cores 1 "$@"' \
        worker --invitation "$(invitation "home$n")" >"pc$n/worker.log" 2>&1 &
done
all_seem_connectable() { [ "$(fleet punchable)" = 4 ]; }
eventually all_seem_connectable

say "they cannot dial each other, so the notaries forward"
reads reads.fa 2000000
job=$(assay job submit --min-count 1 --mappers 12 --reducers 12 reads.fa 2>/dev/null)
expect_result "$job" reads.fa
has_forwarded() { (($(fleet forwarded_bytes) > 0)); }
eventually has_forwarded
