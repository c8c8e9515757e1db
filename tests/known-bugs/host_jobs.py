"""Jobs on random reads, and power cuts, for the grids of hosts.py."""
from __future__ import annotations

import random

from hosts import UNITS, ask, fetch, on, submit, wait, worker
from lib import need, reference


def submit_random(file: str, bases: int = 20_000, width: int = 4) -> str:
    with open(file, "wb") as out:
        out.writelines(b">r\n" + random.randbytes(1000).translate(b"ACGT" * 64) + b"\n" for _ in range(bases // 1000))
    return submit("--min-count", 1, "--mappers", width, "--reducers", width, file)


def finished_job(file: str) -> str:
    job = submit_random(file)
    need(wait(job, 90).get("phase") == "finalized", "the job was not finalized")
    return job


def has_right_result(job: str, file: str) -> bool:
    return ask("job", "status", job)["root"] == reference("--min-count", 1, file) and fetch(job, 40).returncode == 0


def crash(*hosts: int) -> None:
    for n in hosts:
        on(n, "systemctl kill " + " ".join(UNITS))


def empty_disk(*hosts: int) -> None:
    for n in hosts:
        on(n, "rm -rf /var/lib/assay/*")


def short_reads(name: str, bases: int, genome: int | None = None) -> str:
    """FASTQ from a random genome."""
    draw, genome = random.Random(name), genome or max(bases // 5, 1000)
    text = draw.randbytes(genome).translate(b"ACGT" * 64)
    with open(name, "wb") as out:
        for number in range(bases // 150):
            at = draw.randrange(genome - 150)
            out.write(b"@%d\n%s\n+\n%s\n" % (number, text[at:at + 150], b"I" * 150))
    return name


def small_worker(name: str) -> None:
    worker(name, "--priority", "normal", "--no-page", command=("worker", "run", "--cores", "1", "--upload", "unlimited", "--download", "unlimited"))
