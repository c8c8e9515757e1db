"""A grid, and the counts by which to judge how much of a job's work was done twice."""

import json
import pathlib
import re
import time
import urllib

import lib
from hosts import say
from lib import ASSAY, need, reference, run, until, verdict

HOMES = 4242  # The group of the workers' processes, by which the firewall knows their packets.


def reads(name, shape, bases, share="0/1"):
    run(ASSAY, "lab", "reads", "--fasta", "--shape", shape, "--bases", bases, "--seed", 2, "--share", share, "--out", name)
    return name


class Grid(lib.Grid):
    def __init__(self, *flags):
        super().__init__("--notary-cores", 1, *flags)
        self.workers, self.notaries = self.role("worker"), self.role("notary")
        self.settle()

    def logged(self, role, text):
        return sum(log.read_text(errors="replace").count(text) for log in (self.dir / "logs").glob(f"{role}*.log"))

    def site_rules(self, rules):
        """Gives the mark 1 to each connection from a worker to one of the operator's servers, and adds these chains."""
        ports = ",".join(sorted({url.rsplit(":", 1)[1] for url in self.api + [self.url(it) for it in self.notaries]}))
        mark = f"chain mark_homes {{ type filter hook output priority -1; meta skgid {HOMES} th dport {{ {ports} }} ct mark set 1; }}"
        pathlib.Path("rules").write_text(f"table inet site {{\n{mark}\n{rules}\n}}\n")
        run("nft", "-f", "rules")

    def move_workers_home(self):
        self.kill(*self.workers), self.start(*self.workers, group=HOMES), self.settle()

    def counter(self, name):
        """The sum of one of the notaries' metrics."""
        def of(node):
            try:
                text = urllib.request.urlopen(self.url(node) + "/metrics", timeout=20).read().decode()
                return float(re.search(rf"^assay_notary_{name} (.*)", text, re.M)[1])
            except OSError:
                return 0
        return sum(map(of, self.notaries))

    def times_sent(self):
        """All that the notaries have sent to workers, over one copy of the input."""
        return self.counter("to_workers_bytes_total") / max(1, self.counter("input_bytes_total"))

    def submit(self, *args, **how):
        return json.loads(self.assay("job", "submit", "--json", "--no-grouping", "--threads", 2, *args, **how))["id"]

    def follow(self, job, root, seconds, is_enough=lambda run: False):
        """Follows a job until it ends, the time is up, or what was seen `is_enough`."""
        run, began = Run(), time.time()
        while True:
            if status := self.json("job", "status", job):
                run.phase, run.progress, run.mappers = status["phase"], status["progress"], status["stages"][0]["tasks"]
                run.seconds, run.sent = time.time() - began, self.times_sent()
                found = re.search(r"reducers (\d+ to \d+)", self.attempt("job", "explain", job).stdout)
                if found and run.passes[-1:] != [found[1]]:
                    run.passes.append(found[1])
                if run.phase == "failed" or run.phase == "finalized" and status["root"] != root:
                    verdict(1, f"the job failed, or its root is wrong: {status['failure']}")
                if run.phase == "finalized" or is_enough(run):
                    return run
            if time.time() - began > seconds:
                need(run.phase, "the job has no status")
                return run
            time.sleep(0.4)


class Run:
    def __init__(self):
        self.phase, self.passes = None, []

    def reruns(self):
        """Outputs that were made again, for each mapper."""
        return self.progress["regenerated"] / self.mappers

    def __str__(self):
        passes = f"; passes seen: {', '.join(self.passes)}" if self.passes else ""
        return (f"{self.phase} {self.seconds:.0f} s after the acknowledgement; {self.progress['regenerated']} outputs made again, for {self.mappers} mappers; "
                f"the input was sent {self.sent:.1f} times; notaries ran {self.progress['notary_runs']} tasks{passes}")


def upload_around(grid, fault):
    """Saves seven eighths of an upload, lets them be mapped, has the `fault` strike, and finishes the job."""
    files = [reads(f"{at}.fa", "natural", "200M", f"{at}/8") for at in range(8)]
    root = reference(*files)
    job = json.loads(grid.assay("job", "open", "--sources", 2, "--input-size", "420MB", "--json"))["id"]
    grid.assay("job", "add", job, "--source", 0, "--no-grouping", "--threads", 2, *files[:7])
    need(until(lambda: grid.times_sent() > 0.95, 90), "the mappers did not run during the upload")
    time.sleep(6)
    say(f"mapped, and the input has been sent {grid.times_sent():.1f} times")
    fault()
    grid.settle()
    time.sleep(5)
    say(f"all workers are here, and the input has been sent {grid.times_sent():.1f} times")
    grid.assay("job", "add", job, "--source", 1, "--no-grouping", "--threads", 2, files[7])
    grid.assay("job", "close", job)
    return grid.follow(job, root, 150)
