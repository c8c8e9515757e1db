# An operator who does exactly what the commands print, while hosts crash. CRASHES names, for each step of a change, the host
# that is down while it is taken, or 0 for none. A host that is named for its own step crashes just after its install.
. ./world.sh

may_go_on() { (assay cluster status || true) | grep -E "^$1 +[^ ]+ +[^ ]+ +(ready|leader|.*install the next)"; }
settled() { all_ready && assay cluster status | grep -q "Every object has all its copies"; }

# A host that has yet to be installed has nothing to crash.
crash() { ((!$1)) || on "h$1" systemctl kill assay-coordinator assay-notary; }
reboot() { [ ! -d "h$1/lib/assay" ] || { crash "$1" && on "h$1" systemctl start assay-coordinator assay-notary; }; }

# follow FILE: takes the steps that are printed in FILE.
follow() {
    local steps at victims=(${CRASHES:-2})
    mapfile -t steps < <(grep '^ *grid/' "$1")
    ((${#steps[@]} >= 3)) || fail "no steps in: $(cat "$1")"
    for at in "${!steps[@]}"; do
        read -r folder _ _ _ awaited <<<"${steps[at]}"
        crash "${victims[at]:-0}"
        on "h${folder##*.}" sh "$folder/install.sh" >/dev/null
        reboot "${victims[at]:-0}"
        [ -z "$awaited" ] || eventually may_go_on "$awaited"
    done
}

init_grid
public h4 4
public h5 5
assay worker run --dir worker --cores 1 --invitation "$(invitation volunteer)" >h1/worker.log 2>&1 &
reads first.fa 20000
first=$(submit first.fa)
expect_result "$first" first.fa

say "grow to five"
reads during.fa 500000
during=$(submit during.fa)
assay add-host 198.51.100.4 198.51.100.5 >steps
follow steps
eventually settled

say "drain two"
assay drain-host 198.51.100.4 198.51.100.5 >steps
follow steps
eventually sh -c 'assay remove-drained >steps'

say "switch them off, and install the rest"
for n in 4 5; do crash $n && on "h$n" rm -r /var/lib/assay; done
follow steps
eventually settled
expect_result "$first" first.fa
expect_result "$during" during.fa
reads next.fa 20000
expect_result "$(submit next.fa)" next.fa
