#!/bin/sh
# Installs this host's part of the grid, and starts or restarts it. Run it as root, once the assay program is at
# /usr/local/bin/assay. Pass --new-grid when the grid is first created, and never again.
# Settings that would undo a change, or leave data behind, are refused unless you pass --force.
set -eu
cd "$(dirname "$0")"
case "${1:-}" in "" | --new-grid | --force) ;; *) echo "usage: $0 [--new-grid | --force]" >&2 && exit 2 ;; esac
[ -x /usr/local/bin/assay ] || { echo "copy the assay program to /usr/local/bin/assay first" >&2 && exit 1; }
[ "${1:-}" = --force ] || /usr/local/bin/assay check-install . /etc/assay "$@"

id assay >/dev/null 2>&1 || useradd --system --user-group --home-dir /nonexistent --shell /usr/sbin/nologin assay
install -d -m 750 -g assay /etc/assay
# Each file is written as NAME.new, and renamed once it is synced, so that a power cut leaves none empty.
drafts=
draft() { # FILE FOLDER OPTION...
    name=$1 folder=$2 && shift 2
    install "$@" "$name" "$folder/$name.new"
    drafts="$drafts $folder/$name.new"
}
for file in tls.crt tls.key own-authority authorities-replaced coordinator.toml notary.toml; do
    [ ! -e $file ] || draft $file /etc/assay -m 640 -g assay
done
rm -rf /etc/assay/checked && install -d -m 750 -g assay /etc/assay/checked
for file in coordinator.toml notary.toml; do
    [ ! -e $file ] || draft $file /etc/assay/checked -m 640 -g assay
done
install -d -m 700 -o assay -g assay /var/lib/assay
for unit in *.service; do
    draft "$unit" /etc/systemd/system -m 644
done
if [ -e notary.toml ]; then
    dir=$(sed -n '/^dir = /{s/^dir = .\(.*\).$/\1/p;q;}' notary.toml)
    for link in "$dir/store" "$dir/incoming"; do
        [ -L "$link" ] && target=$(realpath -m "$link") || continue
        # The service's user can choose the target, and must not be able to write the unit with it.
        case $target in
        *[[:cntrl:]\"\\%]*) echo "$link leads to a name with odd letters, and stays read-only" >&2 ;;
        *) printf '\n[Service]\nReadWritePaths="-%s"\n' "$target" >>/etc/systemd/system/assay-notary.service.new ;;
        esac
    done
fi
for file in $drafts; do sync "$file"; done
for file in $drafts; do mv "$file" "${file%.new}"; done
sync /usr/local/bin/assay /etc/assay /etc/assay/checked /etc/systemd/system

if [ "${1:-}" = --new-grid ] && [ -e coordinator.toml ]; then
    rm -f /etc/assay/formatted
    runuser -u assay -- /usr/local/bin/assay coordinator format --config /etc/assay/coordinator.toml
    touch /etc/assay/formatted
fi
# Release 0.3 left no such mark.
[ ! -e /var/lib/assay/coordinator/log.redb ] || touch /etc/assay/formatted
systemctl daemon-reload
for unit in *.service; do
    systemctl enable --quiet "$unit"
    systemctl restart "$unit"
done

# systemd calls a start a success even if the program then refuses its settings, and tries again for ever.
pids() { systemctl show --property MainPID --value *.service; }
started=$(pids)
sleep 2
if [ "$(pids)" != "$started" ] || echo "$started" | grep -qx 0; then
    journalctl --unit 'assay-*' --since -10s --output cat | grep '^error' | sort -u >&2
    echo "Not every service stays up. For more, see: journalctl -u 'assay-*'" >&2 && exit 1
fi
echo "Installed and running. \`assay cluster status\` says when this host is ready."
