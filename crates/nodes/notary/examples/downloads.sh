#!/usr/bin/env bash
# downloads.sh MBIT PROGRAM ARGUMENTS...
# Runs the example `downloads` in a network namespace of its own, where all that servers send passes one queue of 60 ms. It needs root.
# The queue is on the way in, as a router's is. On the way out it would hold the sockets back, and drop nothing.
exec unshare --net bash -ec '
    ip link set lo up mtu 1500 gso_max_segs 1
    ip link add router up type ifb
    tc qdisc add dev router root tbf rate "$0"mbit burst 64kb latency 60ms
    tc qdisc add dev lo ingress
    tc filter add dev lo ingress protocol ip u32 match ip sport 0 0x8000 action mirred egress redirect dev router
    "$@"
    tc -s qdisc show dev router | grep Sent
' "$@"
