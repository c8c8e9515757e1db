"""Uses every call of the installed package on a real grid. The test `python` runs it: try.py READS ROOT."""

import contextlib
import io
import os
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
key = os.environ.pop("ASSAY_GRID_KEY")
grid = assay.Grid(grid_key=key)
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

    # A job and a published result answer as the folder does, and an N spoils only the k-mers that hold it.
    read = Path(reads).read_text().splitlines()[1]
    genes = Path(folder, "genes.fa")
    genes.write_text(f">amoA\n{read}N\n")
    along = result.query(read + "N")
    assert along.shape == (121,) and along[0] == found[0] and along[-1] == 0
    coverage = {"name": "amoA", "kmers": 120, "solid": (along > 0).sum(), "median_count": sorted(along[:-1])[60]}
    for searched in result, job, assay.PublishedResult(grid._run("job", "publish", job.id)["url"], grid_key=key):
        assert (searched.query(read + "N") == along).all() and searched.query_fasta(genes) == [coverage]
    assert "longer than k" in raises(assay.Error, lambda: result.query([read, firsts[0]]))

    part = job.fetch(Path(folder, "part"), only="spectrum.histo")
    assert part.verify() == root and (part.spectrum() == result.spectrum()).all()
    Path(folder, "part", "spectrum.histo").write_text("1 1\n")
    raises(assay.Error, part.verify)
    assert "does not match the receipt" in raises(assay.Error, part.spectrum)

    # A Result keeps the key that its Grid had pinned.
    assert "--any-key" in raises(assay.Error, assay.Result(result.folder).verify)
    assert assay.Result(result.folder, any_key=True).verify() == root
    pinned = assay.Grid(grid_key=key).job(job.id).fetch(Path(folder, "pinned"))
    with contextlib.redirect_stderr(io.StringIO()) as warnings:
        assert pinned.verify() == root and warnings.getvalue() == ""
    Path(folder, "pinned", "receipt.json").unlink()
    assert "cannot be checked" in raises(assay.Error, pinned.summary)
    assert assay.Result(pinned.folder, unchecked=True).summary() == result.summary()

    # A wait ends although each new process takes 3 s to reach the grid, as beside a dead name server.
    program, slow = assay._program.PROGRAM, Path(folder, "slow")
    slow.write_text(f"""#!/bin/sh
        case "$*" in *--timeout=2s*) sleep 2; exit 3 ;; esac
        sleep 3; exec '{program}' "$@"\n""")
    slow.chmod(0o755)
    assay._program.PROGRAM = slow
    job.wait(timeout=60)

    # The reason for a wait is shown while it lasts: this program ends well only once it has been.
    shown = Path(folder, "shown")
    slow.write_text(f"""#!/bin/sh
        echo 'Waiting for room' >&2
        for i in $(seq 600); do grep -q room '{shown}' && exec echo []; sleep 0.1; done\n""")
    with shown.open("w") as file, contextlib.redirect_stderr(file):
        assert grid.jobs() == []
    assay._program.PROGRAM = program

with tempfile.TemporaryDirectory() as name:
    folder = Path(name)
    lines = Path(reads).read_text().splitlines(keepends=True)
    (folder / "harbour.fq").write_text("".join(lines[:8000]))
    (folder / "marsh.fq").write_text("".join(lines[8000:]))
    (folder / "sheet.csv").write_text("sample,file\nharbour,harbour.fq\nmarsh,marsh.fq\n")
    samples = grid.submit_samples(folder / "sheet.csv", min_count=1)
    harbour, marsh = (samples[sample].wait().fetch(folder / sample) for sample in ["harbour", "marsh"])
    assert assay.reference(folder / "marsh.fq", folder / "local", min_count=1).summary() == marsh.summary()

    both = assay.merge([harbour, marsh], folder / "both", min_count=2)
    assert both.verify(unsigned=True) == root == both.verify(key, unsigned=True)
    raises(assay.Error, lambda: both.verify(key))
    kmers, counts = assay.matrix([harbour, marsh.folder])
    assert (marsh.query(kmers[:100]) == counts[:100, 1]).all()
    assert marsh.query(kmers[0]) == counts[0, 1]
    printing = f"cat '{folder}/marsh.fq'"
    printed = grid.submit(from_command=printing, min_count=1).wait()
    assert printed.root == samples["marsh"].root
    assert "command 2 (false)" in raises(assay.Error, lambda: grid.submit(from_command=[printing, "false"]))
    assert "submit_samples" in raises(assay.Error, lambda: grid.submit([], samples=folder / "sheet.csv"))
    assert "in one job" in raises(assay.Error, lambda: grid.submit_samples(folder / "sheet.csv", pipeline="p.toml"))
    # These names take 7 MB, which no command line holds.
    (folder / "one\u00a0read.fa").write_text(f">read\n{read[:31]}\n")
    many = [f"{folder}/{'./' * 1750}one\u00a0read.fa"] * 2000
    assert assay.reference(many, folder / "many", allow_repeats=True).summary()["kmers_total"] == 2000
    own = assay.merge([harbour, marsh], folder / "own", rule="subtract")
    assert own.summary()["kmers_solid"] == (counts[:, 1] == 0).sum() > 0

    unitigs = both.export("unitigs", folder / "unitigs.fa", memory="100MB").read_text().splitlines()[1::2]
    assert sum(len(unitig) - 30 for unitig in unitigs) == both.summary()["kmers_solid"]
    assert both.export("gfa", folder / "graph.gfa").read_text().count("\nS\t") == len(unitigs)
    for own_file in both.folder / "summary.json", both.folder / "graph" / "kmers.tsv":
        assert "part of the result" in raises(assay.Error, lambda file=own_file: both.export("kmers", file))
    assert "part of the result" in raises(assay.Error, lambda: assay.export_matrix([both, marsh], marsh.folder / "receipt.json"))
    both.export("kmers", both.folder / "graph.tsv")
    assert both.verify(unsigned=True) == root

    # A Path is a file, although it drops the "./" before a name that would mean a list.
    started_in = Path.cwd()
    os.chdir(folder)
    Path("@marsh.fq").write_text(f">read\n{read[:31]}\n")
    assert assay.reference(Path("./@marsh.fq"), "at").summary()["kmers_total"] == 1
    os.chdir(started_in)

    # Kept reads are counted again at another k, with their poor bases masked as before.
    poor = folder / "poor.fq"
    poor.write_text(f"@read\n{read}\n+\n{'I' * 100}{'#' * 50}\n")
    kept = grid.submit(poor, min_quality=20, keep_input=True, result_size="10MB").wait()
    again = grid.submit(kept.dataset, k=21, min_quality=20).wait()
    assert again.fetch(folder / "again").summary()["kmers_total"] == 80
    [dataset] = grid.datasets()
    assert dataset.id == kept.dataset.id == again.dataset.id and dataset.bytes > 0
    dataset.delete()
    assert grid.datasets() == [] and kept.dataset is None

    max((folder / "marsh" / "graph").iterdir()).unlink()
    raises(assay.Error, lambda: marsh.export("kmers", folder / "kmers.tsv"))
    assert not (folder / "kmers.tsv").exists()

assert "odd" in raises(assay.Error, lambda: grid.submit(reads, k=20))
raises(assay.Error, assay.Grid(token="wrong").jobs)

jobs_so_far = [each.id for each in grid.jobs()]
assert jobs_so_far == [job.id, samples["harbour"].id, samples["marsh"].id, printed.id, kept.id, again.id]

with tempfile.TemporaryDirectory() as name:
    folder = Path(name)
    for sample, its_lines in ("harbour", lines[:8000]), ("marsh", lines[8000:]):
        (folder / f"{sample}.fq").write_text("".join(its_lines))
    (folder / "sheet.csv").write_text("sample,file,depth\nharbour,harbour.fq,3\nmarsh,marsh.fq,1\nsea,absent.fq,9\n")
    assert "sample sea" in raises(assay.Error, lambda: grid.submit_study(folder / "sheet.csv", "april", min_count=1, keep_input=True))
    [study] = grid.studies()
    assert "lacks 1 sample" in raises(assay.Error, study.wait)
    assert "--allow-lacking" in raises(assay.Error, lambda: study.wait(allow_lacking=True).query(read))
    assert list(study.query(read, allow_lacking=True)) == ["harbour", "marsh"]
    study.remove("sea")
    assert [len(it.status()["samples"]) for it in (study, study.at(1), grid.study("april@1"))] == [2, 3, 3]
    fetched = study.wait(timeout=60).fetch(folder / "april")
    assert fetched.verify(key) == assay.FetchedStudy(folder / "april", any_key=True).verify()
    assert fetched.results()["marsh"].verify() == samples["marsh"].root
    for searched in study, fetched, assay.PublishedStudy(study.publish(authors=["A. Lee", "Bo"], doi="10.1/a"), grid_key=key):
        assert (searched.query(kmers[:100])["marsh"] == counts[:100, 1]).all()
    assert study.status()["publication"]["authors"] == ["A. Lee", "Bo"]
    assert len(fetched.export_matrix(folder / "april.tsv").read_text().splitlines()) == 1 + len(kmers)
    assert grid.submit(study).wait().root == root
    assert grid.submit_study(study, "april21", k=21).wait().fetch(folder / "k21").results()["marsh"].summary()["k"] == 21
    study.unpublish()
    study.delete(with_inputs=True)
    assert [it.name for it in grid.studies()] == ["april21"] and grid.datasets() == []
    (folder / "sheet.csv").write_text('sample,file,raw\ncore 6",marsh.fq,/home/ann\n')
    quoted = grid.submit_study(folder / "sheet.csv", "cores", ignore_column=["raw"])
    assert list(quoted.wait().query(read)) == ['core 6"']

# The test stops its workers when it reads this line, so the next job cannot end by itself.
print("stop the workers", flush=True)
input()
stuck = grid.submit(reads, k=21)
raises(TimeoutError, lambda: stuck.wait(timeout=1))
assert stuck.explain()["waiting_for"] and not stuck.profile()["has_ended"]
assert {task["stage"] for task in job.profile(tasks=True)["tasks"]} >= {"count", "shuffle", "graph"}
stuck.cancel()
assert raises(assay.JobFailed, stuck.wait) == "cancelled"
assert grid.jobs()[-1].id == stuck.id
