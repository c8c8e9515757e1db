# One notary loses the other notaries, while coordinators, workers and clients still reach it.
. ./world.sh

status_says() { assay cluster status "${@:2}" | grep "$1"; }

init_grid
assay worker run --dir worker --cores 2 --invitation "$(invitation pc)" >h1/worker.log 2>&1 &
eventually workers_online 1
reads first.fa 100000
first=$(submit first.fa)
expect_result "$first" first.fa
eventually status_says "Every object has all its copies"

say "cut off, it says so and gives up its session, and jobs go on without it"
on h1 nft -f - <<NFT
table ip cut {
    chain in {
        type filter hook input priority 0
        ip saddr { 198.51.100.2, 198.51.100.3 } tcp sport 7401 drop
        ip saddr { 198.51.100.2, 198.51.100.3 } tcp dport 7401 drop
        ip saddr { 198.51.100.2, 198.51.100.3 } udp sport 7401 udp dport 7401 drop
    }
}
NFT
eventually status_says "^notary-0 .*not ready: withdrawn"
eventually status_says '"notaries":2' --json
reads second.fa 200000
second=$(submit second.fa)
expect_result "$second" second.fa
assay job status --json "$second" | grep -q '"regenerated":0' || fail "a worker's output was made again"

say "as the only notary left, it still hands out what it holds"
for n in 2 3; do on "h$n" systemctl kill assay-notary; done
expect_result "$first" first.fa

say "with its peers back, it catches up and rejoins"
on h1 nft delete table ip cut
for n in 2 3; do on "h$n" systemctl start assay-notary; done
eventually status_says "Every object has all its copies"
eventually status_says '"notaries":3' --json
