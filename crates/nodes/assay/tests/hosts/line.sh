# Workers with no upload limit, on lines of 3 Mbit/s whose modems can queue a second of data.
. ./world.sh
RATE=375000
nft 'add table ip world; add chain ip world in { type filter hook input priority 0; udp dport 9 drop; }'

# pc N FLAG...
pc() {
    public "pc$1" "$1"
    on "pc$1" tc qdisc add dev wan root tbf rate ${RATE}bps burst 3028 limit $RATE
    on "pc$1" sh -c 'echo $$ >$MACHINE/pid && exec assay worker run --dir $MACHINE/worker --cores 1 "$@"' \
        worker --invitation "$(invitation "pc$1")" "${@:2}" >"pc$1/worker.log" 2>&1 &
}

# watch_line N: for ever, lines of the time, the bytes that have left pcN, and those that are queued.
watch_line() {
    while sleep 0.1; do
        echo "$EPOCHREALTIME $(on "pc$1" tc -s -j qdisc show dev wan | grep -oP '"(bytes|backlog)":\K\d+' | xargs)"
    done >"line-$1"
}

# full N: the bytes queued at each moment that ends a second in which the line was at least 80% full.
full() {
    awk -v rate=$RATE '{ time[NR] = $1; bytes[NR] = $2; while ($1 - time[from + 2] >= 1 && from + 2 < NR) from++ }
        $1 - time[from + 1] >= 1 && ($2 - bytes[from + 1]) / ($1 - time[from + 1]) > 0.8 * rate { print $3 }' "line-$1"
}
has_been_full() { (($(full "$1" | wc -l) >= 30)); }
# await_full N JOB: a failure shows whether the job still had bytes to send.
await_full() { (eventually has_been_full "$1") || fail "$(assay job explain "$2"; tail "line-$1")"; }
workers_bytes() { on "pc$1" nft list counter ip pc worker | awk '/bytes/ { print $4 }'; }

# A busy machine makes a worker send less, and so can only make this wait longer.
is_a_good_guest() {
    local job queued before began share
    reads reads.fa 24000000
    job=$(submit reads.fa)
    watch_line "$1" &
    await_full "$1" "$job"
    kill $!
    queued=$(full "$1" | sort -n | awk '{ all[NR] = $1 } END { print all[int(NR / 2)] }')
    say "while pc$1 filled its line, its owner waited $((queued * 1000 / RATE)) ms at the median"
    ((queued * 1000 / RATE <= 60)) || fail "the worker fills the queue"

    # The socket's buffer holds this back, as a window does TCP.
    on "pc$1" nft 'add table ip pc; add counter ip pc worker; add chain ip pc out { type filter hook output priority 0; th dport != 9 counter name worker; }'
    on "pc$1" bash -c 'exec timeout 10 dd if=/dev/zero bs=1200 >/dev/udp/198.51.100.254/9' 2>/dev/null &
    sleep 5
    began=${EPOCHREALTIME/[.,]/} before=$(workers_bytes "$1")
    wait $! || true
    share=$((($(workers_bytes "$1") - before) * 100 * 1000000 / RATE / (${EPOCHREALTIME/[.,]/} - began)))
    say "while its owner uploaded, it took $share% of the line"
    ((share <= 15)) || fail "the worker does not yield"
    watch_line "$1" &
    sleep 1
    await_full "$1" "$job"
    kill $!
    assay job cancel "$job" >/dev/null 2>&1
}

init_grid
say "two workers that use UDP"
for n in 101 102; do pc $n; done
eventually workers_online 2
is_a_good_guest 101
for n in 101 102; do kill -KILL "$(cat pc$n/pid)"; done
eventually workers_online 0

say "two that do not"
for n in 103 104; do pc $n --relay-only; done
eventually workers_online 2
is_a_good_guest 103
