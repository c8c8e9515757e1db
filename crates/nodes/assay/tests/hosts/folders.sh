# The operator's folder is edited, runs out of room and comes back from a backup. None of that may harm the grid.
. ./world.sh
HOST=198.51.100.1

# refused WORDS COMMAND...
refused() {
    ! "${@:2}" >refusal 2>&1 || fail "${*:2} was accepted"
    grep -q -- "$1" refusal || fail "${*:2}: $(cat refusal)"
}
install_from() { on h1 sh "$1/$HOST/install.sh" "${@:2}" >/dev/null; }
install_newest() { install_from grid && eventually all_ready; }
contents() { find grid -type f ! -name filler -exec sha256sum {} + | sort; }

new_grid() {
    mkdir grid && mount -t tmpfs -o size=400k tmpfs grid
    assay init $HOST >/dev/null
    public h1 1
    install_from grid --new-grid && eventually all_ready
}

second_format() {
    say "a host whose data is lost is not formatted again"
    is_not_formatted_again
    say "nor if release 0.3, which left no mark, did it first"
    on h1 rm /etc/assay/formatted && install_newest
    is_not_formatted_again
}

# Only --new-grid itself can leave the mark here, since the ledger is not where release 0.3 had it.
second_format_elsewhere() {
    say "nor is one whose ledger is in a folder of its operator's choice"
    assay init --dir elsewhere 198.51.100.9 >/dev/null
    sed -i 's|/var/lib/assay/coordinator|/var/lib/assay/ledger|' elsewhere/grid.toml
    assay reconfigure --dir elsewhere --forget-store >/dev/null
    public h9 9
    on h9 sh elsewhere/198.51.100.9/install.sh --new-grid >/dev/null
    on h9 sh -c "systemctl stop assay-coordinator assay-notary && rm -r /var/lib/assay/ledger"
    refused "not new" on h9 sh elsewhere/198.51.100.9/install.sh --new-grid
}

is_not_formatted_again() {
    on h1 sh -c "systemctl stop assay-coordinator && mv /var/lib/assay/coordinator /var/lib/assay/lost"
    refused "not new" install_from grid --new-grid
    on h1 mv -T /var/lib/assay/lost /var/lib/assay/coordinator
    install_newest
}

old_folder() {
    say "an old folder undoes no rotation, nor does a change that is made from it"
    cp -a grid old
    assay rotate root-token >/dev/null && install_newest
    refused "older copy" install_from old
    for _ in 1 2; do
        assay reconfigure --dir old >/dev/null
        refused "older copy" install_from old
    done
    all_ready
    say "a folder that was copied in part is refused too"
    cp -a grid mixed && assay reconfigure --dir mixed >/dev/null && cp grid/$HOST/notary.toml mixed/$HOST
    refused "different revisions" install_from mixed
}

old_script() {
    say "nor does a folder of release 0.3, whose install.sh checks nothing"
    cp -a old older
    sed -i '/check-install/d; /^rm -rf .etc.assay.checked/,/^done/d' older/$HOST/install.sh
    sed -i '/^revision_ids = /d' older/$HOST/*.toml
    install_from older
    for role in coordinator notary; do eventually grep "^error: .* older copy" h1/assay-$role.log; done
    install_newest
}

moved_data() {
    say "the data is not left behind in its old folder"
    reads reads.fa 2000 && submit reads.fa >/dev/null
    sed -i 's|/var/lib/assay/notary|/var/lib/assay/large|' grid/grid.toml
    refused "dir of notary-0" assay reconfigure
    assay reconfigure --forget-store >/dev/null
    refused "/var/lib/assay/notary has data" install_from grid
    on h1 sh -c "systemctl stop assay-notary && mv /var/lib/assay/notary /var/lib/assay/large"
    install_newest
    on h1 grep -q '^ReadWritePaths="-/var/lib/assay/large"' /etc/systemd/system/assay-notary.service || fail "it is read-only"
}

read_only_incoming() {
    say "a store is taken in through a link to a disk that the notary cannot write to"
    local job dir=/var/lib/assay/large
    on h1 grep -q "^ReadWritePaths=.* \"-$dir/incoming\"" /etc/systemd/system/assay-notary.service || fail "it could not be emptied"
    on h1 sh -ec "mkdir /var/lib/assay/spare; ln -s ../spare $dir/incoming"
    install_newest
    on h1 grep -qx 'ReadWritePaths="-/var/lib/assay/spare"' /etc/systemd/system/assay-notary.service || fail "its target is read-only"
    on h1 rm -d $dir/incoming /var/lib/assay/spare
    on h1 ln -s $'/spare\nExecStartPre=+/bin/true\n#' $dir/incoming
    install_from grid 2>/dev/null
    ! on h1 grep -q ExecStartPre /etc/systemd/system/assay-notary.service || fail "a link has written the unit"
    on h1 rm $dir/incoming
    job=$(on h1 sh -c "cd $dir/store && ls -d */" | head -n 1)
    on h1 sh -ec "systemctl stop assay-notary; mkdir -p /var/lib/other $dir/incoming; mount -t tmpfs tmpfs /var/lib/other
        cp -a $dir/store /var/lib/other; touch '/var/lib/other/store/${job}pack#1'; mount -o remount,ro /var/lib/other; rm -r $dir/store/$job
        ln -s /var/lib/other/store $dir/incoming/retired; chown assay: $dir/incoming; systemctl start assay-notary"
    eventually on h1 test ! -L $dir/incoming/retired
    on h1 test -d $dir/store/$job || fail "it was not copied"
    eventually all_ready
}

full_disk() {
    say "on a full disk, a command changes nothing"
    local before
    before=$(contents)
    head -c 12k /dev/zero >grid/room; cat /dev/zero >grid/filler 2>/dev/null || true; rm grid/room
    refused "No space" assay add-host --notary-only 198.51.100.2
    rm grid/filler
    [ "$(contents)" = "$before" ] || fail "a command that failed has changed the folder"
}

only_host() {
    say "whoever replaces the only host is told to take its data along"
    cp -a grid moved
    assay replace-host --dir moved $HOST 198.51.100.9 >steps
    grep -q "only copy" steps || fail "the steps would lose everything: $(cat steps)"
}

cut_short() {
    say "a command that is cut short after it has committed is finished by the next"
    cp -a grid cut && rm cut/$HOST/notary.toml && mkdir cut/$HOST/notary.toml
    refused "notary.toml" assay replace-host --dir cut $HOST $HOST
    rmdir cut/$HOST/notary.toml
    refused "has now been finished" assay replace-host --dir cut $HOST $HOST
    grep -q "^ *cut/$HOST" refusal || fail "the steps were not printed"
    [ "$(grep -h '^revision = ' cut/*.toml cut/$HOST/*.toml | uniq -c | awk '{print $1}')" = 4 ] || fail "some file is behind"
}

public_certificate() {
    say "a rotation is finished with a certificate from an authority that the system trusts"
    assay init --dir authority $HOST >/dev/null
    export SSL_CERT_FILE=$WORK/authority/ca.crt
    cp authority/$HOST/tls.* grid/$HOST
    sed -i '/^ca = /d' grid/client.toml
    assay rotate tally-secret >/dev/null && install_newest
    assay finish-rotation >/dev/null && install_newest
}

new_grid
for part in ${PARTS:-second_format second_format_elsewhere old_folder old_script moved_data read_only_incoming full_disk only_host cut_short public_certificate}; do $part; done
