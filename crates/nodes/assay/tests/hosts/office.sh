# An office's firewall silently drops all that does not go to its web proxy.
. ./world.sh

PROXY=198.51.100.254
# volunteer MACHINE NAME PROXY
volunteer() {
    on "$1" env https_proxy="$3" assay worker run --dir "$WORK/$1/$2" --cores 1 --invitation "$(invitation "$2")" >"$1/$2.log" 2>&1 &
}
status_of() { on "$1" assay worker status --dir "$WORK/$1/$2" "${@:3}"; }
has_no_udp() { [ "$(fleet no_udp)" = "$1" ]; }
is_told() { grep "cannot reach the grid: .*$2" "office/$1.log" && status_of office "$1" | grep "^last try .*$2"; }

init_grid
"$HERE/proxy" $PROXY &
public office 101
on office nft -f - <<NFT
table ip wall {
    chain in {
        type filter hook input priority 0
        ip saddr != { $PROXY, 127.0.0.1 } drop
    }
}
NFT

say "workers join through the proxy, and do a job's tasks"
volunteer office ann http://$PROXY:3128
volunteer office bob "ann:p%40ss@$PROXY:3129"
eventually workers_online 2
reads reads.fa 2000000
expect_result "$(submit reads.fa)" reads.fa
eventually has_no_udp 2
for name in ann bob; do
    status_of office $name --json | grep -E '"finished": *[1-9]' || fail "$name has done no task"
done

say "a proxy that is of no use keeps out no PC that has a direct line"
public home 102
volunteer home cat http://$PROXY:3130
volunteer home dan http://$PROXY:3132
eventually workers_online 4

say "the others are told why"
volunteer office password "http://ann:secret@$PROXY:3129"
volunteer office forbidden http://$PROXY:3130
volunteer office inspected http://$PROXY:3131
volunteer office silent http://$PROXY:3132
volunteer office absent http://$PROXY:3133
volunteer office socks socks5://$PROXY:1080
volunteer office unset ""
eventually is_told password "the proxy $PROXY:3129 wants a name and a password"
eventually is_told forbidden "does not allow connections to 198.51.100.[123]:443: 403"
eventually is_told inspected "inspects TLS"
eventually is_told silent "has not connected to .* in time"
eventually is_told absent "cannot be reached: Connection refused"
eventually is_told socks "only one with http://"
eventually grep "If your network needs a proxy" office/unset.log
! grep secret office/password.log || fail "the proxy's password is in the log"
