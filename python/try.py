"""Uses every call of the installed package on a real grid. The test `python` runs it: try.py READS ROOT."""

import contextlib
import io
import json
import sys
import tempfile
from pathlib import Path

import assay


def raises(kind, call):
    try:
        call()
    except kind as error:
        return str(error)
    raise AssertionError(f"it did not raise {kind.__name__}")


reads, root = sys.argv[1:]
grid = assay.Grid()
job = grid.submit([reads], k=31, name="from python", key="once")
assert job.wait().root == root
assert grid.submit(Path(reads), k=31, name="from python", key="once").id == job.id == grid.job("from python").id

with tempfile.TemporaryDirectory() as folder:
    result = job.fetch(Path(folder, "whole"))
    assert result.verify() == root
    counts, kmers = result.spectrum().T
    assert (counts * kmers).sum() == result.summary()["kmers_total"] > 0
    firsts = [line[:31] for line in Path(reads).read_text().splitlines()[1:200:4]]
    found = result.query(firsts + ["ACGT" * 7 + "ACG"])
    assert found.shape == (51,) and found.max() >= 2 and found[-1] == 0
    assert "entry 1" in raises(assay.Error, lambda: result.query([firsts[0], "", firsts[1]]))

    part = job.fetch(Path(folder, "part"), only="spectrum.histo")
    assert part.verify() == root and (part.spectrum() == result.spectrum()).all()
    Path(folder, "part", "spectrum.histo").write_text("1 1\n")
    raises(assay.Error, part.verify)
    assert "does not match the receipt" in raises(assay.Error, part.spectrum)

    # A Result keeps the key that its Grid had pinned.
    key = json.loads(Path(folder, "whole", "receipt.json").read_text())["grid_key"]
    pinned = assay.Grid(grid_key=key).job(job.id).fetch(Path(folder, "pinned"))
    with contextlib.redirect_stderr(io.StringIO()) as warnings:
        assert pinned.verify() == root and warnings.getvalue() == ""
    Path(folder, "pinned", "receipt.json").unlink()
    assert "lost its receipt" in raises(assay.Error, pinned.summary)

    # A wait ends although each new process takes 3 s to reach the grid, as beside a dead name server.
    program, slow = assay._program.PROGRAM, Path(folder, "slow")
    slow.write_text(f"""#!/bin/sh
        case "$*" in *--timeout=2s*) sleep 2; exit 3 ;; esac
        sleep 3; exec '{program}' "$@"\n""")
    slow.chmod(0o755)
    assay._program.PROGRAM = slow
    job.wait(timeout=60)
    assay._program.PROGRAM = program

assert "odd" in raises(assay.Error, lambda: grid.submit(reads, k=20))
raises(assay.Error, assay.Grid(token="wrong").jobs)

# The test stops its workers when it reads this line, so the next job cannot end by itself.
print("stop the workers", flush=True)
input()
stuck = grid.submit(reads, k=21)
raises(TimeoutError, lambda: stuck.wait(timeout=1))
stuck.cancel()
assert raises(assay.JobFailed, stuck.wait) == "cancelled"
assert [each.id for each in grid.jobs()] == [job.id, stuck.id]
