# A worker's rate limits, held against what the kernel counts on its network interface.
. ./world.sh
SECONDS_IN_A_WINDOW=10

# pc N FLAG...: a worker alone on a machine. Its packets cross the interface one by one, as on a real link.
pc() {
    public "pc$1" "$1"
    ip link set "to-$1" gso_max_segs 1
    on "pc$1" ip link set wan gso_max_segs 1
    on "pc$1" sh -c 'echo $$ >$MACHINE/pid && exec assay worker run --dir $MACHINE/worker --cores 1 "$@"' \
        worker --invitation "$(invitation "pc$1")" "${@:2}" >"pc$1/worker.log" 2>&1 &
}

# watch_link N: lines of the time before, the bytes that pcN has sent and received, and the time after.
watch_link() {
    while sleep 0.25; do
        echo "$EPOCHREALTIME $(awk -F '[: ]+' "/to-$1:/"' { sub(/^ +/, ""); print $2, $10 }' /proc/net/dev) $EPOCHREALTIME"
    done >"link-$1"
}

# fastest N COLUMN: the most kbit/s over any window. A busy machine can only make it less.
fastest() {
    awk -v column="$2" -v least=$SECONDS_IN_A_WINDOW '
        { began[NR] = $1; bytes[NR] = $column
          for (i = 1; $4 - began[i] >= least; i++) { rate = ($column - bytes[i]) / ($4 - began[i]); if (rate > most) most = rate } }
        END { printf "%d", most * 8 / 1000 }' "link-$1"
}

# keeps_to N NAME COLUMN KBIT FIELD. A tenth of the limit is allowed for bursts, and 3% of it for what the worker cannot count.
keeps_to() {
    local kbit counted crossed
    kbit=$(fastest "$1" "$3")
    counted=$(assay worker status --dir "pc$1/worker" --json | grep -oP "\"$5\":\K\d+")
    crossed=$(tail -n 1 "link-$1" | cut -d ' ' -f "$3")
    say "pc$1's $2: at most $kbit kbit/s of $4; it counted $counted bytes of $crossed"
    ((kbit <= $4 * 110 / 100)) || fail "pc$1 passed its $2 limit"
    ((counted >= crossed * 92 / 100 && counted <= crossed * 110 / 100)) || fail "pc$1 miscounts its $2"
    ((crossed - counted <= $4 * 125 * (SECONDS - began) * 3 / 100)) || fail "too much of pc$1's $2 goes uncounted"
}

init_grid
began=$SECONDS
pc 101 --upload 1 --download unlimited
pc 102 --upload unlimited --download 1
pc 103 --upload 1 --download unlimited --relay-only
pc 104 --upload unlimited --download 1 --relay-only
eventually workers_online 4
for n in 101 102 103 104; do watch_link $n & done

say "a job of many tiny pieces, in which the pieces are the smallest part of the traffic"
reads reads.fa 6000000
expect_result "$(assay job submit --min-count 1 --mappers 40 --reducers 40 reads.fa 2>/dev/null)" reads.fa
sleep 2 # The status is written once a second.
for n in 101 103; do keeps_to $n upload 2 1000 sent_bytes; done
for n in 102 104; do keeps_to $n download 3 1000 received_bytes; done
