# After a theft, a new signing key and a new authority reach the hosts in one round of installs.
. ./world.sh

refuses() {
    assay "${@:2}" >refusal.out 2>&1 && fail "assay ${*:2} was accepted"
    grep -q "$1" refusal.out || fail "$(cat refusal.out)"
}
install_on() { on "h$1" sh "grid/198.51.100.$1/install.sh" >/dev/null; }

init_grid
assay rotate signing-key >/dev/null
assay replace-authority >/dev/null
install_on 1 && eventually assay invitation list

say "hosts with old certificates are not taken for hosts that are down"
refuses "certificate is refused" finish-rotation
refuses "certificates are refused" cluster status

install_on 2 && install_on 3 && eventually all_ready
assay finish-rotation >/dev/null
