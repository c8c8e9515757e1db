"""A fetched result. Nothing here needs the grid."""

from __future__ import annotations

import json
from pathlib import Path
from typing import Literal

import numpy

from . import _program
from ._program import StrPath, flags
from .lookup import Searchable


class Result(Searchable):
    """A folder that `Job.fetch` or `assay job fetch` wrote. `only` says which files were fetched, if not all.

    `grid_key` and `any_key` are as for a Grid. With `unchecked=True`, a folder with no receipt.json or origin.json is read as it is.
    """

    def __init__(self, folder, only=None, *, grid_key=None, any_key=False, unchecked=False, _environment=None):
        self.folder = Path(folder).absolute()
        self._only = only
        # The settings of the Grid that it was fetched from, with its pinned key.
        self._environment = _program.trusting(_environment, grid_key, any_key)
        self._unchecked = unchecked

    def __repr__(self):
        return f"<assay.Result {self.folder}>"

    def verify(self, grid_key: str | None = None, *, unsigned: bool = False) -> str:
        """Checks every byte against the root, and the receipt's signature. Returns the root, or raises assay.Error.

        A merged result has no signature. It passes only with `unsigned=True`.
        """
        return self._run("verify", *flags(only=self._only, grid_key=grid_key, unsigned=unsigned), self.folder)["root"]

    def summary(self):
        """A k-mer job's totals, as a dictionary."""
        return json.loads(self._run("read", *flags(unchecked=self._unchecked), self.folder, "summary.json"))

    def spectrum(self):
        """A k-mer job's spectrum, as an array with a row for each count: the count, and how many k-mers have it."""
        numbers = self._run("read", *flags(unchecked=self._unchecked), self.folder, "spectrum.histo").split()
        return numpy.array(numbers, dtype=numpy.uint64).reshape(-1, 2)

    def export(self, format: Literal["kmers", "graph", "unitigs", "gfa"], file: StrPath, **options: object) -> Path:
        """Writes the result as text, with the options of `assay result export`, such as `memory="1GB"`.

        "unitigs" is FASTA with abundances, as BCALM writes it.
        """
        return _program.export_into(file, [format, *flags(**{"unchecked": self._unchecked, **options})], [self.folder], self._environment)

    def _query(self, arguments: list[str], stdin: str | None = None) -> str:
        return _program.output(["result", "query", *flags(unchecked=self._unchecked), self.folder, *arguments], self._environment, stdin)

    def _run(self, *arguments):
        return _program.run(["result", *arguments], self._environment)
