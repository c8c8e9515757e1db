# One notary loses the other notaries, while coordinators, workers and clients still reach it.
. ./world.sh

status_says() { assay cluster status "${@:2}" | grep "$1"; }
dials_notary() { on "$1" timeout 1 bash -c "exec 3<>/dev/tcp/198.51.100.$2/7401" 2>/dev/null; }

# Each TCP connection between h1's notary and another, and the bytes that it has brought to h1.
heard_from_peers() {
    on h1 ss -tinHO state established '( dst 198.51.100.2 or dst 198.51.100.3 ) and ( sport 7401 or dport 7401 )' |
        awk '{ print $3, $4, match($0, /bytes_received:[0-9]+/) ? substr($0, RSTART, RLENGTH) : "" }'
}

init_grid
assay worker run --dir worker --cores 2 --invitation "$(invitation pc)" >h1/worker.log 2>&1 &
eventually workers_online 1
reads first.fa 100000
first=$(submit first.fa)
expect_result "$first" first.fa
eventually status_says "Every object has all its copies"
eventually dials_notary h2 1

say "cut off, it says so and gives up its session, and jobs go on without it"
on h1 nft -f - <<NFT
table ip cut {
    counter dropped {}
    chain in {
        type filter hook input priority 0
        ip saddr { 198.51.100.2, 198.51.100.3 } tcp sport 7401 counter name dropped drop
        ip saddr { 198.51.100.2, 198.51.100.3 } tcp dport 7401 counter name dropped drop
        ip saddr { 198.51.100.2, 198.51.100.3 } udp sport 7401 udp dport 7401 counter name dropped drop
    }
}
NFT
heard=$(heard_from_peers)
for n in 2 3; do
    ! dials_notary h1 $n && ! dials_notary "h$n" 1 || fail "the cut lets a new connection through"
done
eventually status_says "^notary-0 .*not ready: withdrawn"
eventually status_says '"notaries":2' --json
reads second.fa 200000
second=$(submit second.fa)
expect_result "$second" second.fa
assay job status --json "$second" | grep -q '"regenerated":0' || fail "a worker's output was made again"
! heard_from_peers | grep -vxF "$heard" || fail "the cut let bytes through"
on h1 nft list counter ip cut dropped | grep 'packets [1-9]' || fail "the cut dropped nothing"

say "as the only notary left, it still hands out what it holds"
for n in 2 3; do on "h$n" systemctl kill assay-notary; done
expect_result "$first" first.fa

say "with its peers back, it catches up and rejoins"
on h1 nft delete table ip cut
for n in 2 3; do on "h$n" systemctl start assay-notary; done
eventually status_says "Every object has all its copies"
eventually status_says '"notaries":3' --json
