# Each procedure of docs/growing.md, in turn, on one grid. The first day's result, invitation and pinned key must outlive them all.
. ./world.sh

install_on() {
    for n in "$@"; do on "h$n" sh "grid/198.51.100.$n/install.sh" >/dev/null; done
}
refuses() {
    assay "${@:2}" >refusal.out 2>&1 && fail "assay ${*:2} was accepted"
    grep -q "$1" refusal.out || fail "$(cat refusal.out)"
}
settled() { all_ready && assay cluster status | grep -q "Every object has all its copies"; }
still_works() {
    eventually settled
    expect_result "$first" first.fa
    reads next.fa 20000
    expect_result "$(submit next.fa)" next.fa
}
worker() { assay worker run --dir "$1" --cores 1 --invitation "$2" >"h1/$1.log" 2>&1 & }

say "start with one host, which says what it does not survive"
assay init grid.test=198.51.100.1 | grep -q "not the loss of its disk" || fail "one host came with no warning"
ln -s grid.test grid/198.51.100.1
echo "198.51.100.1 grid.test" >hosts && mount --bind hosts /etc/hosts
for n in 1 2 3 4; do
    public "h$n" $n
    on "h$n" sh -c "touch /etc/hosts && mount --bind $WORK/hosts /etc/hosts"
done
on h1 sh grid/grid.test/install.sh --new-grid >/dev/null
eventually all_ready
unused_invitation=$(invitation latecomer)
worker early "$(invitation early)"
reads first.fa 20000
first=$(submit first.fa)
expect_result "$first" first.fa
mv result first-result
cp grid/client.toml grid/first-day.toml
export ASSAY_CONFIG=$WORK/grid/first-day.toml XDG_CACHE_HOME=$WORK/cache

say "grow to three hosts, and to four"
refuses "worse than one" add-host 198.51.100.2
assay add-host 198.51.100.2 198.51.100.3 >/dev/null
on h2 sh grid/198.51.100.2/install.sh --new-grid >/dev/null 2>&1 && fail "a new host was formatted"
install_on 1 2 3
still_works
assay add-host 198.51.100.4 >/dev/null
install_on 1 2 3 4
eventually settled

say "retire the first host, and point its name at another"
assay drain-host grid.test >/dev/null
refuses "does not run the newest settings" remove-drained
install_on 1 2 3 4
eventually assay remove-drained
[ ! -e grid/grid.test ] || fail "the retired host keeps secrets"
on h1 systemctl kill assay-coordinator assay-notary
echo "198.51.100.2 grid.test" >hosts

say "rotate both secrets"
assay rotate signing-key >/dev/null
assay rotate tally-secret >/dev/null
refuses "does not run the newest settings" finish-rotation
install_on 2 3 4
eventually settled
assay finish-rotation >/dev/null
install_on 2 3 4
still_works
grep -q key_changes result/receipt.json || fail "the receipt is signed with the first key"
assay result verify first-result >/dev/null

say "an invitation from the first day, which names only the retired host"
worker latecomer "$unused_invitation"
eventually workers_online 2
