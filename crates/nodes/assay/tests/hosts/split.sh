# Six notaries are split in halves, each of which could save. Coordinators, workers and clients still reach all.
. ./world.sh

status_says() { assay cluster status "${@:2}" | grep "$1"; }
withdrawn() { [ "$(assay cluster status | grep -c '^notary-.*not ready: withdrawn')" = "$1" ]; }
# cut_off HOST OTHERS: the host's notary hears nothing from theirs.
cut_off() {
    on "h$1" nft -f - <<NFT
table ip cut {
    chain in {
        type filter hook input priority 0
        ip saddr $2 tcp sport 7401 drop
        ip saddr $2 tcp dport 7401 drop
    }
}
NFT
}
split_in_halves() {
    for n in 1 2 3; do cut_off $n 198.51.100.4-198.51.100.6; done
    for n in 4 5 6; do cut_off $n 198.51.100.1-198.51.100.3; done
    eventually withdrawn 3
    eventually status_says '"notaries":3' --json
}
heal() {
    for n in 1 2 3 4 5 6; do on "h$n" nft 'add table ip cut; delete table ip cut'; done
    eventually status_says '"notaries":6' --json
    eventually status_says "Every object has all its copies"
}

init_grid
assay add-host --notary-only 198.51.100.{4,5,6} >/dev/null
for n in 4 5 6; do public "h$n" $n; done
for n in 1 2 3 4 5 6; do on "h$n" sh "grid/198.51.100.$n/install.sh" >/dev/null; done
assay worker run --dir worker --cores 2 --invitation "$(invitation pc)" >h1/worker.log 2>&1 &
eventually workers_online 1
eventually status_says '"notaries":6' --json
eventually status_says "Every object has all its copies"
# One file in twenty has all its copies in a given half.
reads first.fa 200000
first=$(assay job submit --min-count 1 --mappers 4 --reducers 4 --graph-tasks 120 first.fa 2>/dev/null)
expect_result "$first" first.fa

say "one half withdraws, a new job ends, and the older result is fetched from both"
split_in_halves
if status_says '^notary-0 .*withdrawn' >/dev/null; then winners="4 5 6"; else winners="1 2 3"; fi
reads second.fa 200000
expect_result "$(submit second.fa)" second.fa
expect_result "$first" first.fa

say "once the network is whole, that half rejoins"
heal

# close_ports [SOURCES]: the half that would win a split takes no connection from those.
close_ports() {
    for n in $winners; do
        on "h$n" nft "add table ip cut; add chain ip cut in { type filter hook input priority 0; }"
        on "h$n" nft "add rule ip cut in ${1:-} tcp dport 7401 drop"
    done
    # Time for a notary to miss the others, and to ask the coordinators about them.
    sleep 8
}
expect_a_job_to_end() {
    reads "$1.fa" 200000
    eventually submit_once "$1"
    expect_result "$(submit_once "$1" 2>/dev/null)" "$1.fa"
}
submit_once() { assay job submit --min-count 1 --mappers 4 --reducers 4 --key "$1" "$1.fa"; }

say "the half that would win a split has its ports closed to all but itself, and the other half goes on"
close_ports "ip saddr != { $(printf '198.51.100.%s,' $winners) }"
expect_a_job_to_end third
heal
say "so it does when those are closed to all"
close_ports
expect_a_job_to_end fourth
heal

say "when they are closed only to the other half, the closed half withdraws"
close_ports "ip saddr { $(for n in 1 2 3 4 5 6; do [[ $winners == *$n* ]] || printf '198.51.100.%s,' $n; done) }"
eventually withdrawn 3
for n in $winners; do eventually status_says "^notary-$((n - 1)) .*other notaries cannot connect to it"; done
eventually status_says '"notaries":3' --json
expect_a_job_to_end fifth
heal

say "the half that has won a split falls apart, and the other half takes over"
split_in_halves
for n in $winners; do cut_off $n "{ $(for m in 1 2 3 4 5 6; do ((m == n)) || printf '198.51.100.%s,' $m; done) }"; done
expect_a_job_to_end sixth
