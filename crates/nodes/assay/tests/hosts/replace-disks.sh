# Every notary's disk is replaced in turn, over links so slow that copying takes seconds. Then files are really lost.
. ./world.sh
STORE=lib/assay/notary/store

replace_disk() { on "h$1" sh -c "systemctl kill assay-notary && rm -rf /var/lib/assay/notary/* && systemctl start assay-notary"; }
status_says() { assay cluster status "${@:2}" | grep "$1"; }
job_says() { assay job status "$job" "${@:2}" | grep "$1"; }
files_on() { (cd "h$1/$STORE/$job/result" && ls); }

init_grid
assay worker run --dir worker --cores 2 --upload unlimited --download unlimited --invitation "$(invitation pc)" >h1/worker.log 2>&1 &
eventually workers_online 1
reads reads.fa 1500000
job=$(submit reads.fa)
expect_result "$job" reads.fa
eventually status_says "Every object has all its copies"
for n in 1 2 3; do tc qdisc add dev "to-$n" root tbf rate 4mbit burst 32k latency 100ms; done

say "replace each disk, going on as soon as every node is ready"
eventually test ! -e "h1/$STORE/$job/input"
before=$(du -sb "h1/$STORE/$job/result" | cut -f1)
for n in 1 2 3; do
    replace_disk $n
    eventually all_ready
    now=$(du -sb "h$n/$STORE/$job/result" | cut -f1) || now=0
    ((now >= before * 9 / 10)) || fail "h$n was ready with $now of $before bytes"
done
eventually status_says '"fleet".*"all_copies":true' --json

say "while a notary catches up, the status says how much is missing"
tc qdisc change dev to-1 root tbf rate 400kbit burst 8k latency 100ms
replace_disk 1
eventually status_says "Copies of .* are missing"
for n in 1 2 3; do tc qdisc delete dev "to-$n" root; done
eventually status_says "Every object has all its copies"
expect_result "$job" reads.fa

say "a file that every notary has lost is reported, by status, fetch and log"
lost=$(files_on 1 | grep -v pack | head -n 1)
cp "h1/$STORE/$job/result/$lost" backup
rm h?/$STORE/"$job"/result/"$lost"
! assay job fetch "$job" --out partial 2>refusal || fail "a result with a lost file was fetched"
grep -q "DATA IS LOST.*$lost" refusal || fail "$(cat refusal)"
eventually status_says "DATA IS LOST"
eventually job_says "DATA IS LOST"
grep -q "DATA IS LOST.*$job" h?/assay-notary.log || fail "no notary logged the loss"

say "a backup on one host brings it back"
on h2 sh -c "systemctl stop assay-notary && cp backup /var/$STORE/$job/result/$lost && systemctl start assay-notary"
eventually status_says "Every object has all its copies"
expect_result "$job" reads.fa
eventually job_says '"data_lost":false' --json

say "so is a result of which no trace is left"
for n in 1 2 3; do on "h$n" systemctl kill assay-notary; done
for n in 1 2 3; do replace_disk $n; done
eventually status_says "DATA IS LOST"
! assay job fetch "$job" --out nothing 2>refusal && grep -q "DATA IS LOST" refusal || fail "$(cat refusal)"
