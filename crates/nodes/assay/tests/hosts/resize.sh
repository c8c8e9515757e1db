# An operator who does exactly what the commands print, while a second host crashes during the first install.
. ./world.sh

may_go_on() { (assay cluster status || true) | grep -E "^$1 +[^ ]+ +[^ ]+ +(ready|leader|.*install the next)"; }
settled() { all_ready && assay cluster status | grep -q "Every object has all its copies"; }

# follow FILE [N]: takes the steps that are printed in FILE. Host N crashes as the first is taken.
follow() {
    local crash=${2:-} steps step
    mapfile -t steps < <(grep '^ *grid/' "$1")
    ((${#steps[@]} >= 3)) || fail "no steps in: $(cat "$1")"
    for step in "${steps[@]}"; do
        read -r folder _ _ _ awaited <<<"$step"
        [ -z "$crash" ] || on "h$crash" systemctl kill assay-coordinator
        on "h${folder##*.}" sh "$folder/install.sh" >/dev/null
        [ -z "$crash" ] || on "h$crash" systemctl start assay-coordinator
        crash=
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
assay add-host 198.51.100.4 198.51.100.5 >steps
follow steps 2
eventually settled

say "drain two"
assay drain-host 198.51.100.4 198.51.100.5 >steps
follow steps 2
eventually sh -c 'assay remove-drained >steps'

say "switch them off, and install the rest"
for n in 4 5; do on "h$n" systemctl kill assay-coordinator assay-notary; done
follow steps 2
eventually settled
expect_result "$first" first.fa
reads next.fa 20000
expect_result "$(submit next.fa)" next.fa
