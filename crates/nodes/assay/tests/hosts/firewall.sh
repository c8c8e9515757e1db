# One notary's firewall keeps out the volunteers, while the other servers and the client still reach it.
. ./world.sh

status_says() { assay cluster status | grep "$1"; }
no_other_is_blamed() { [ "$(status_says "not ready" | wc -l)" = 1 ]; }

init_grid
public home 101
on h2 nft -f - <<NFT
table ip wall {
    chain in {
        type filter hook input priority 0
        ip saddr 198.51.100.101 tcp dport 7401 drop
    }
}
NFT
for n in 1 2 3 4; do
    on home sh -c 'exec assay worker run --dir $MACHINE/worker$0 --cores 1 "$@"' \
        $n --invitation "$(invitation "pc$n")" >"home/worker$n.log" 2>&1 &
done
eventually workers_online 4

say "a job ends without it, and the status names it and the cause"
reads reads.fa 200000
job=$(assay job submit --min-count 1 --mappers 12 --reducers 12 reads.fa 2>/dev/null)
eventually status_says "^notary-1 .*not ready: workers cannot connect to it"
expect_result "$job" reads.fa
eventually no_other_is_blamed

say "so does the explanation of a job that waits"
on home nft add table ip hold
on home nft add chain ip hold out '{ type filter hook output priority 0; }'
on home nft add rule ip hold out tcp dport 7401 drop
reads more.fa 300000
job=$(submit more.fa)
assay job explain "$job" | grep "Workers cannot connect to notary-1"

say "it is ready again once a worker gets through"
on home nft delete table ip hold
on h2 nft delete table ip wall
eventually all_ready
expect_result "$job" more.fa
