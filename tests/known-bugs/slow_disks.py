"""A grid whose notaries have small or slow disks, and whose clocks may run fast.

A slow disk is ext4 on a loop device whose reads the kernel throttles (cgroup v1, `blkio`). Writes and syncs keep their speed."""

import contextlib
import glob
import os
import pathlib
import re
import shutil
import subprocess
import time
import uuid
from unittest import mock

import lib
from lib import ASSAY, attempt, need, run, until

BLKIO = pathlib.Path("/sys/fs/cgroup/blkio")
FAST = {}


def enter():
    """As `lib.enter`. The group of the throttled processes outlasts the namespaces, so it is removed here."""
    if "IN_NAMESPACE" in os.environ:
        os.environ["TMPDIR"] = os.environ["IN_NAMESPACE"]
        return lib.enter()
    own = re.search(r"blkio[^:]*:/(.*)", open("/proc/self/cgroup").read())
    group = BLKIO / (own[1] if own else "") / f"assay-{uuid.uuid4().hex}"
    os.environ["THROTTLED_GROUP"] = str(group)
    try:
        lib.enter()
    finally:
        until(lambda: not group.exists() or attempt("rmdir", group).returncode == 0, 20)


def speed_up_clocks(times):
    """Every program that is started from now on has a date, and timers, that run so many times as fast. The script's own do not."""
    library = need(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "the package faketime is missing")[0]
    FAST.update(library=library, times=times, since=time.time())


def clocked(env=None):
    """The environment for a program that starts now, so that its clock agrees with those of the others."""
    if not FAST:
        return env
    ahead = (time.time() - FAST["since"]) * (FAST["times"] - 1)
    return dict(env or os.environ, LD_PRELOAD=FAST["library"], FAKETIME=f"+{ahead:.0f} x{FAST['times']}", NO_FAKE_STAT="1")


class Command(subprocess.Popen):
    """A client that runs beside the script."""
    count = 0

    def __init__(self, env, args, **how):
        Command.count += 1
        self.name = f"command-{Command.count}"
        how.setdefault("stdin", subprocess.DEVNULL)
        super().__init__([ASSAY, *map(str, args)], env=clocked(env), start_new_session=True, stdout=open(self.name + ".out", "w"), stderr=open(self.name + ".err", "w"), **how)

    def out(self):
        return open(self.name + ".out").read().strip()

    def err(self):
        return open(self.name + ".err").read().strip()

    def ends_within(self, seconds):
        return until(lambda: self.poll() is not None, seconds, 0.05)


class Grid(lib.Grid):
    def __init__(self, *flags):
        with mock.patch.dict(os.environ, clocked(os.environ)):
            super().__init__(*flags)
        self.notaries, self.group = self.role("notary"), pathlib.Path(os.environ["THROTTLED_GROUP"])

    def assay(self, *args, **how):
        return run(ASSAY, *args, env=clocked(self.env), **how)

    def attempt(self, *args, **how):
        return attempt(ASSAY, *args, env=clocked(self.env), **how)

    def spawn(self, *args, **how):
        return Command(self.env, args, **how)

    def start(self, *nodes):
        for node in nodes:
            super().start(node, env=clocked())
            if "device" in node:
                (self.group / "cgroup.procs").write_text(str(node["pid"]))

    def give_disks(self, megabytes):
        """Moves each notary's folder to a disk of its own, of this size."""
        need((BLKIO / "blkio.throttle.read_bps_device").exists(), "this needs the blkio controller of cgroup v1")
        self.group.mkdir()
        self.kill(*self.notaries)
        for node in self.notaries:
            image, folder = node["name"] + ".img", node["dir"]
            os.rename(folder, "moving"), os.mkdir(folder)
            run("sh", "-c", f"truncate -s {megabytes * 10**6} {image} && mkfs.ext4 -q -m 0 -b 4096 {image} && mount -o loop,discard {image} {folder} && cp -a moving/. {folder}")
            shutil.rmtree("moving")
            device = os.stat(folder).st_dev
            node["device"] = f"{os.major(device)}:{os.minor(device)}"
        self.start(*self.notaries)
        self.settle(), self.await_copies()

    def limit_reads(self, bytes_per_second):
        """Of each notary's disk. 0 lifts the limit."""
        for node in self.notaries:
            (self.group / "blkio.throttle.read_bps_device").write_text(f"{node['device']} {int(bytes_per_second)}")

    def bytes_read(self):
        """From each notary's disk so far, which leaves out what the page cache had."""
        return [int(open(f"/sys/dev/block/{node['device']}/stat").read().split()[2]) * 512 for node in self.notaries]

    def copies(self, node, job="*", kind="input*"):
        """The sizes of a notary's files of input, by their paths."""
        sizes = {}
        for path in pathlib.Path(node["dir"]).glob(f"store/{job}/{kind}/*"):
            with contextlib.suppress(FileNotFoundError):
                sizes[path] = path.stat().st_size
        return sizes

    def parts(self, job="*"):
        """The sizes of the stored parts, by their names."""
        return {path.name: size for node in self.notaries for path, size in self.copies(node, job).items()}

    def cool(self, kind="input*"):
        """Takes the input out of the page cache, as an input far larger than the hosts' memory would be."""
        for node in self.notaries:
            for path in self.copies(node, kind=kind):
                with contextlib.suppress(FileNotFoundError), open(path) as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def await_quiet_upload(self):
        """Waits until parts have come, and then none for three seconds."""
        need(until(self.parts, 60), "no part came")
        last = None
        while last != (last := self.parts()):
            time.sleep(3)
