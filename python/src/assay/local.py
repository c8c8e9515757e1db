"""Making and comparing results on this machine. Further options are those of each command, such as `memory="1GB"`."""

from __future__ import annotations

import os
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING, Literal

import numpy

from . import _program
from ._program import Error, StrPath, flags
from .result import Result

if TYPE_CHECKING:
    from numpy.typing import NDArray


def reference(files: StrPath | Iterable[StrPath], out: StrPath, **options: object) -> Result:
    """Computes a job's result with no grid, into the new folder `out`, as `assay reference` does.

    With `from_command`, `files` may be an empty list.
    """
    with _program.input_arguments(files) as names:
        _program.run(["reference", *flags(out=os.fspath(out), **options), "--", *names])
    return Result(out)


def merge(
    results: Iterable[Result | StrPath],
    out: StrPath,
    *,
    rule: Literal["sum", "intersect", "subtract"] = "sum",
    min_count: int | None = None,
    **options: object,
) -> Result:
    """Combines results into the new folder `out`, as `assay result merge` does. No grid has signed the outcome.

    A sum of results that were counted with `min_count=1` has the root of a full recount.
    """
    inputs = _as_results(results)
    words = flags(out=os.fspath(out), rule=rule, min_count=min_count, **_options_for(inputs, options))
    inputs[0]._run("merge", *words, *(result.folder for result in inputs))
    return Result(out)


def export_matrix(results: Iterable[Result | StrPath], file: StrPath, **options: object) -> Path:
    """Writes a line for each k-mer that is solid in any result: the k-mer, and its count in each, with tabs."""
    inputs = _as_results(results)
    folders = [result.folder for result in inputs]
    return _program.export_into(file, ["matrix", *flags(**_options_for(inputs, options))], folders, inputs[0]._environment)


def matrix(
    results: Iterable[Result | StrPath], **options: object
) -> tuple[NDArray[numpy.bytes_], NDArray[numpy.uint64]]:
    """What `export_matrix` writes, in memory: the k-mers, and their counts with a column for each result."""
    inputs = _as_results(results)
    row = numpy.dtype([("kmer", f"S{inputs[0].summary()['k']}"), ("counts", numpy.uint64, (len(inputs),))])
    with tempfile.TemporaryDirectory() as scratch:
        text = export_matrix(inputs, Path(scratch, "matrix.tsv"), **options)
        rows = numpy.loadtxt(text, dtype=row, delimiter="\t", ndmin=1) if text.stat().st_size else numpy.empty(0, row)
    return rows["kmer"], rows["counts"]


def _options_for(results: list[Result], options: dict[str, object]) -> dict[str, object]:
    return {"unchecked": any(result._unchecked for result in results), **options}


def _as_results(results: Iterable[Result | StrPath]) -> list[Result]:
    inputs = [result if isinstance(result, Result) else Result(result) for result in results]
    if isinstance(results, str) or not inputs:
        raise Error("give a list of one result or more")
    return inputs
