# Machines made of namespaces, as the tests of whole hosts have them: see world.sh there.
if [ -z "${IN_NAMESPACE:-}" ]; then
    IN_NAMESPACE=1 ASSAY=$(realpath "$ASSAY") unshare -nmpf --kill-child --mount-proc bash "$(realpath "$0")" "$@"
    case $? in 0) exit 0 ;; 71) exit 1 ;; *) echo "SET-UP FAILED" && exit 2 ;; esac
fi
cd "$(dirname "$0")/../../crates/nodes/assay/tests/hosts"
. ./world.sh
trap '[[ $? =~ ^(0|71)$ ]] || tail -n 15 $WORK/*/*.log >&2' EXIT
export HOME=$WORK XDG_CACHE_HOME=$WORK/cache
CONTROL=$([ "${1:-}" != --control ] || echo yes)

bug() { echo "BUG: $*" && exit 71; }
held() { echo "HELD: $*" && exit 0; }
crash() { for n in "$@"; do on "h$n" systemctl kill assay-coordinator assay-notary; done; }
boot() { for n in "$@"; do on "h$n" systemctl start assay-coordinator assay-notary; done; }
install_on() { on "h$1" sh "grid/198.51.100.$1/install.sh" "${@:2}" >/dev/null; }
