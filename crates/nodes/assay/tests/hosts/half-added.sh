# Jobs go on while the leader's ports for clients and workers are closed, and while new hosts are still to be installed.
. ./world.sh
init_grid >/dev/null
volunteer() {
    assay worker run --dir "$WORK/$1" --invitation "$(invitation "$1")" --cores 1 >"$1.log" 2>&1 &
    VOLUNTEER=$!
}
finishes() { timeout 90 assay job wait "$1" >wait.out 2>&1 || fail "$(cat wait.out; assay job explain "$1")"; }

closed_ports() {
    say "a leader that only the other coordinators can reach serves everybody through them"
    local leader job
    leader=h$(($(grep -ho 'member . leads' h1/assay-coordinator.log | tail -n 1 | tr -dc 0-9) + 1))
    on $leader nft 'add table ip closed; add chain ip closed in { type filter hook input priority 0; };
        add rule ip closed in tcp dport { 443, 7400 } drop'
    on $leader systemctl restart assay-notary
    volunteer first
    reads first.fa 20000 && job=$(submit first.fa)
    finishes "$job" && expect_result "$job" first.fa
    kill $VOLUNTEER
    on $leader nft delete table ip closed
    eventually all_ready
}

half_added() {
    say "a running job ends between the old hosts' installs and the new ones'"
    local job
    reads second.fa 30000 && job=$(submit second.fa)
    assay add-host 198.51.100.{4,5} >/dev/null
    is_ready() { assay cluster status | grep "^coordinator-$1 " | grep -v 'not ready' | grep -q ready; }
    for n in 1 2 3; do
        on h$n sh grid/198.51.100.$n/install.sh >/dev/null
        eventually is_ready $((n - 1))
    done
    volunteer second
    finishes "$job" && expect_result "$job" second.fa
}

for part in ${PARTS:-closed_ports half_added}; do $part; done
