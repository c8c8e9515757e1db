"""Volunteers' PCs, and the networks that they sit behind."""
import json
import os
import pathlib
import subprocess
import time

from lib import ASSAY, REPO, Grid, attempt, need, run, until, write

BEGAN = time.time()


def say(*words):
    print(f"{time.time() - BEGAN:6.1f} s ", *words, flush=True)


class Pc:
    """A volunteer's `assay worker run`, with an account of its own. `inside` is a command that enters its network."""

    def __init__(self, grid, name, *flags, inside=(), env=None):
        self.dir, self.env = pathlib.Path(name).resolve(), dict(os.environ, **(env or {}))
        self.argv = [*inside, ASSAY, "worker", "run", "--dir", self.dir]
        self.start("--invitation", grid.invite(name), *flags)

    def start(self, *flags):
        with open(f"{self.dir}.log", "a") as log:
            self.process = subprocess.Popen(list(map(str, [*self.argv, *flags])), stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self.env)

    def command(self, *args):
        return attempt(ASSAY, "worker", *args, "--dir", self.dir, timeout=150)

    def status(self):
        return json.loads(self.command("status", "--json").stdout or "{}")

    def log(self):
        return open(f"{self.dir}.log").read()

    def job_bytes(self):
        total = 0
        for folder in "shelf", "scratch":
            for at, _, names in os.walk(self.dir / folder):
                for name in names:
                    try:
                        total += os.stat(f"{at}/{name}").st_size
                    except OSError:
                        pass
        return total


def kernels(name, source):
    write(f"{name}.c", '#include "assay.h"\n' + source)
    run(REPO / "sdk/c/build", f"{name}.c")


def sh(line, inside=()):
    return run(*inside, "sh", "-ec", line)


def network():
    """A new network namespace, as the command that enters it. Its third word is the id of the process that keeps it."""
    pid = subprocess.Popen(["unshare", "-n", "sleep", "infinity"]).pid
    until(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10, 0.01)
    inside = ["nsenter", "-t", str(pid), "-n"]
    sh("ip link set lo up", inside)
    return inside


class Internet(Grid):
    """A production grid of one host. The script's own namespace has that host's address, and routes between the PCs."""
    HOST = "198.51.100.1"

    def __init__(self):
        sh(f"""ip address add {self.HOST}/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward
            mount -t tmpfs tmpfs /run; mkdir /run/etc /run/work lib host
            mount -t overlay -o lowerdir=/etc,upperdir=/run/etc,workdir=/run/work overlay /etc
            mount --bind lib /var/lib; mount -t tmpfs tmpfs /var/log; mount -t tmpfs tmpfs /usr/local/bin
            install -m 755 {ASSAY} /usr/local/bin/assay; install -m 755 {REPO}/crates/nodes/assay/tests/hosts/systemctl /usr/local/bin
            export PATH=/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin MACHINE=$PWD/host
            assay init {self.HOST}; sh grid/{self.HOST}/install.sh --new-grid""")
        self.env = dict(os.environ, ASSAY_CONFIG=os.path.abspath("grid/client.toml"))
        def is_ready(state):
            return state and all(it["state"] in ("ready", "leader") for it in state["coordinators"] + state["notaries"])
        need(until(lambda: is_ready(self.json("cluster", "status")), 120), "the grid did not start")

    def line(self, n, mtu=1500):
        """A network with the public address 198.18.N.2. Our end of its line is `toN`."""
        inside = network()
        sh(f"ip link add to{n} mtu {mtu} type veth peer name wan mtu {mtu} netns {inside[2]}; ip address add 198.18.{n}.1/24 dev to{n}; ip link set to{n} up")
        sh(f"ip address add 198.18.{n}.2/24 dev wan; ip link set wan up; ip route add default via 198.18.{n}.1", inside)
        return inside

    def traffic(self, n):
        """What the PC on that line has sent, and received."""
        stats = json.loads(sh(f"ip -j -s link show to{n}"))[0]["stats64"]
        return stats["rx"]["bytes"], stats["tx"]["bytes"]
