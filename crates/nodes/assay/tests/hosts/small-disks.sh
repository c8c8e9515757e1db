# Three hosts, each with one small disk for its ledger and its store.
. ./world.sh

DISK=/var/lib/assay
HOSTS="1 2 3"
free_mb() { on "h$1" df --output=avail -BM $DISK | tr -dc 0-9; }
has_some_room() { for n in $HOSTS; do (($(free_mb $n) >= 8)) || return 1; done; }

# init_grid_on_disks SIZE
init_grid_on_disks() {
    assay init 198.51.100.{1,2,3} >/dev/null
    for n in $HOSTS; do
        public "h$n" $n
        on "h$n" sh -c "mkdir $DISK && mount -t tmpfs -o size=$1 tmpfs $DISK"
        on "h$n" sh "grid/198.51.100.$n/install.sh" --new-grid
    done
    eventually all_ready
}
