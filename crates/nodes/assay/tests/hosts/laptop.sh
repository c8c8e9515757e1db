# A volunteer's laptop, with two users, a battery, and a data cap that is held against the kernel's own count.
. ./world.sh
unset ASSAY_PAUSE_ON_BATTERY
CAP=6000000

as() { on pc setpriv --reuid "$1" --regid nogroup --clear-groups env -u XDG_DATA_HOME -u XDG_CONFIG_HOME HOME="$WORK/pc/$1" "${@:2}"; }
owner() { as nobody "$@"; }
is_in_state() { owner assay worker status --json | grep -q "\"state\":\"$1\""; }
crossed() { awk -F '[: ]+' '/to-101:/ { sub(/^ +/, ""); print $2 + $10 }' /proc/net/dev; }

# battery NAME SCOPE STATUS, as the kernel shows one.
battery() {
    on pc sh -c "mkdir -p /sys/class/power_supply/$1 && cd /sys/class/power_supply/$1 &&
        echo Battery >type && echo $2 >scope && echo $3 >status && echo 50 >capacity && echo 12000000 >voltage_now &&
        echo 20000000 >energy_now && echo 40000000 | tee energy_full >energy_full_design"
}

init_grid
public pc 101
ip link set to-101 gso_max_segs 1
on pc ip link set wan gso_max_segs 1
on pc mount -t tmpfs tmpfs /sys/class
battery BAT0 System Charging
battery mouse Device Discharging
install -d -o nobody pc/nobody
FOLDER=pc/nobody/.local/share/assay/worker

say "it installs without root"
rm /usr/local/bin/systemctl
owner assay worker install --invitation "$(invitation ann)" --monthly-data $CAP --upload 2 --download 2
eventually workers_online 1
[ -e pc/nobody/.config/autostart/assay-worker.desktop ] || fail "nothing will start it at login"

say "another user can reach the page's port, but can neither get its token nor command the worker"
link=$(tr -d '"' <$FOLDER/page-link.json)
port=$(grep -oP ':\K\d+' <<<"$link")
# status_code USER HOST TOKEN
status_code() {
    as "$1" bash -c "exec 3<>/dev/tcp/$2/$port &&
        printf 'GET /api/status HTTP/1.0\r\nHost: 127.0.0.1\r\nAuthorization: Bearer $3\r\n\r\n' >&3 && head -c 12 <&3" | cut -c 10-
}
[ "$(status_code nobody 127.0.0.1 "${link#*=}")" = 200 ] || fail "the owner is refused"
[ "$(status_code daemon 127.0.0.1 guess)" = 401 ] || fail "another user is let in"
! status_code nobody 198.51.100.101 "${link#*=}" 2>/dev/null || fail "the page can be reached from the network"
! as daemon assay worker pause --dir $FOLDER 2>/dev/null || fail "another user paused the worker"
chmod 755 pc/nobody/.local{,/share{,/assay{,/worker}}} # As if the owner had made the folder.
[ -z "$(as daemon grep -rlsF -f - pc/nobody /proc/[0-9]*/{cmdline,environ} <<<"${link#*=}")" ] || fail "the token can be read"
[ -n "$(owner grep -rlsF "${link#*=}" pc/nobody)" ] || fail "the search would not have found the token"

say "it pauses on its own battery, and not for the mouse's"
is_in_state running || fail "$(owner assay worker status)"
battery BAT0 System Discharging
eventually is_in_state on-battery
battery BAT0 System Full
eventually is_in_state running

say "killed three times during a job, it still stops at its cap"
# The tasks that it has begun need more than the cap, so finishing them first is not enough.
reads reads.fa 40000000
assay job submit --min-count 1 --mappers 2 --reducers 4 reads.fa >/dev/null 2>&1
has_moved() { (($(crossed) > $1)); }
for bytes in 600000 1200000 1800000; do
    eventually has_moved $bytes
    kill -KILL "$(grep -las -- '--keep-runnin[g]' /proc/[0-9]*/cmdline | cut -d / -f 3)"
    eventually is_in_state stopped
    owner assay worker start 2>/dev/null
done
eventually is_in_state data-cap-reached
counted=$(owner assay worker status --json | grep -oP '"used_bytes":\K\d+') before=$(crossed)
say "it counted $counted bytes of $before, with a cap of $CAP"
# It cannot count what peers send to it while it is dead.
((before <= CAP * 105 / 100)) || fail "it passed its cap"
((counted >= before * 95 / 100)) || say "EXPECTED FAILURE killed-worker-counts-too-little: it missed over 5%"
((counted <= before * 105 / 100 + 3 * CAP / 50)) || fail "it miscounts"
