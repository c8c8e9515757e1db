"""Made-up reads, and a small grid that counts them."""
import json
import random

from lib import ASSAY, Grid, attempt, write


def small_grid(*flags, notaries=1, workers=3):
    return Grid("--coordinators", 1, "--notaries", notaries, "--workers", workers, *flags)


TO_BASES = bytes(b"ACGT"[byte & 3] for byte in range(256))


def make_reads(count, seed, length=150, genome=50_000):
    rng = random.Random(seed)
    bases = rng.randbytes(genome + length).translate(TO_BASES).decode()
    return [bases[at:at + length] for at in (rng.randrange(genome) for _ in range(count))]


def error_of(done):
    return next((line for line in done.stderr.splitlines() if line.startswith("error")), done.stderr[-300:])


def root_of(grid, *args, program=ASSAY):
    """Submits and waits. Returns the job's status, or {"error": ...}."""
    done = attempt(program, "job", "submit", "--wait", "--json", *args, env=grid.env, timeout=90)
    return json.loads(done.stdout) if done.returncode == 0 else {"error": f"exit {done.returncode}: " + error_of(done)}


def with_qualities(name, letters, seed=1, count=2000):
    rng = random.Random(seed)
    write(name, "".join(f"@r{n}\n{read}\n+\n{''.join(rng.choices(letters, k=100))}\n" for n, read in enumerate(make_reads(count, seed, length=100))))
    return name
