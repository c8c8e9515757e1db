# An install that ends before its files are synced, as in a power cut, leaves the old settings whole.
. ./world.sh

init_grid
before=$(on h1 cat /etc/assay/coordinator.toml /etc/assay/notary.toml)
assay reconfigure >/dev/null
mkdir failing && ln -s /bin/false failing/sync
on h1 env "PATH=$PWD/failing:$(on h1 printenv PATH)" sh grid/198.51.100.1/install.sh && fail "it synced nothing"
[ "$(on h1 cat /etc/assay/coordinator.toml /etc/assay/notary.toml)" = "$before" ] || fail "unsynced settings are in place"
on h1 sh grid/198.51.100.1/install.sh
on h1 cmp grid/198.51.100.1/notary.toml /etc/assay/notary.toml
