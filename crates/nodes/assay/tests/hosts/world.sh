# A small internet, for a script that is process 1 of fresh network, mount and process namespaces.
#
# A machine is a network and a mount namespace with its own /etc and /var/lib. The script's own namespace is the
# internet, 198.51.100.0/24, and is also where the operator sits. No packet can leave it.

set -euo pipefail
HERE=$PWD
WORK=/run/world
NAME_SERVER=192.0.2.53
declare -A MACHINES

exec 9<"$ASSAY"
mount -t tmpfs tmpfs /run
mount -t tmpfs tmpfs /usr/local/bin
install -m 755 /dev/fd/9 /usr/local/bin/assay
install -m 755 "$HERE/systemctl" /usr/local/bin
export PATH=/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin ASSAY_CONFIG=$WORK/grid/client.toml
export ASSAY_PAUSE_ON_BATTERY=no
unset ASSAY_API ASSAY_TOKEN ASSAY_CA http_proxy https_proxy HTTP_PROXY HTTPS_PROXY ALL_PROXY all_proxy
mkdir $WORK && cd $WORK
trap '[ $? = 0 ] || tail -n 15 $WORK/*/*.log >&2' EXIT

ip link set lo up
ip link add internet type bridge
ip address add 198.51.100.254/24 dev internet
ip link set internet up

say() { printf '%4ss  %s\n' "$SECONDS" "$*"; }
fail() { echo "FAILED: $*" >&2 && exit 1; }
on() { nsenter --target "${MACHINES[$1]}" --net --mount --wd=$WORK env "MACHINE=$WORK/$1" "${@:2}"; }

eventually() {
    local deadline=$((SECONDS + 120))
    until "$@" >eventually.out 2>&1; do
        ((SECONDS < deadline)) || fail "$* never succeeded: $(cat eventually.out)"
        sleep 0.2
    done
}

machine() {
    mkdir -p "$1"/{etc,scratch,lib}
    printf 'nameserver %s\noptions timeout:1 attempts:1\n' $NAME_SERVER >"$1/etc/resolv.conf"
    unshare --net --mount sh -c "touch $1/up && exec sleep infinity" &
    MACHINES[$1]=$!
    eventually test -e "$1/up"
    on "$1" mount -t overlay -o "lowerdir=/etc,upperdir=$WORK/$1/etc,workdir=$WORK/$1/scratch" overlay /etc
    on "$1" mount --bind "$WORK/$1/lib" /var/lib
    on "$1" mount -t tmpfs tmpfs /var/log
    on "$1" ip link set lo up
}

# public NAME N: a machine at 198.51.100.N.
public() {
    machine "$1"
    ip link add "to-$2" type veth peer name wan netns "${MACHINES[$1]}"
    ip link set "to-$2" master internet up
    on "$1" sh -c "ip address add 198.51.100.$2/24 dev wan && ip link set wan up"
    on "$1" ip route add default via 198.51.100.254
}

# Hosts h1, h2 and h3, set up as docs/operating.md says.
init_grid() {
    assay init 198.51.100.{1,2,3} >/dev/null
    for n in 1 2 3; do
        public "h$n" $n
        on "h$n" sh "grid/198.51.100.$n/install.sh" --new-grid
    done
    eventually all_ready
}

all_ready() {
    local status
    status=$(assay cluster status --json) && ! grep -E 'not-ready|unreachable|unknown' <<<"$status"
}

invitation() { assay invitation create "$1" 2>/dev/null | grep -o 'assay1-.*'; }
workers_online() { assay cluster status --json | tr -d ' \n' | grep -q "\"workers\":$1,"; }
root_in() { tr -d ' \n' | grep -oE '"root":"[0-9a-f]+"'; }

# reads FILE BASES
reads() {
    awk -v bases="$2" 'BEGIN {
        srand(); print ">read"
        for (i = 1; i <= bases; i++) printf "%s%s", substr("ACGT", int(rand() * 4) + 1, 1), i % 80 ? "" : "\n"
    }' >"$1"
}

submit() { assay job submit --min-count 1 --mappers 4 --reducers 4 "$1" 2>submit.err || fail "$(cat submit.err)"; }

# expect_result JOB READS: the job finalizes, with the reference's root, and can be fetched.
expect_result() {
    timeout 240 assay job wait "$1" >wait.out 2>&1 || fail "$(cat wait.out; assay job explain "$1")"
    rm -rf reference result
    local expected
    expected=$(assay reference --min-count 1 --json --out reference "$2" 2>/dev/null | root_in)
    [ "$(assay job status --json "$1" | root_in)" = "$expected" ] || fail "job $1 has the wrong root"
    assay job fetch "$1" --out result >fetch.out 2>&1 || fail "$(cat fetch.out)"
}
