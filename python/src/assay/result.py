"""A fetched result. Nothing here needs the grid."""

from __future__ import annotations

import json
from pathlib import Path
from typing import Literal

import numpy

from . import _program
from ._program import Error, StrPath, flags
from .lookup import Searchable


class Result(Searchable):
    """A folder that `Job.fetch` or `assay job fetch` wrote. `only` says which files were fetched, if not all."""

    def __init__(self, folder, only=None, *, _environment=None):
        self.folder = Path(folder).absolute()
        self._only = only
        # The settings of the Grid that it was fetched from, with its pinned key.
        self._environment = _environment

    def __repr__(self):
        return f"<assay.Result {self.folder}>"

    def verify(self, grid_key: str | None = None, *, unsigned: bool = False) -> str:
        """Checks every byte against the root, and the receipt's signature. Returns the root, or raises assay.Error.

        A merged result has no signature. Where a grid's key is pinned, it passes only with `unsigned=True`.
        """
        return self._run("verify", *flags(only=self._only, grid_key=grid_key, unsigned=unsigned), self.folder)["root"]

    def summary(self):
        """A k-mer job's totals, as a dictionary."""
        return json.loads(self._run("read", self.folder, "summary.json"))

    def spectrum(self):
        """A k-mer job's spectrum, as an array with a row for each count: the count, and how many k-mers have it."""
        numbers = self._run("read", self.folder, "spectrum.histo").split()
        return numpy.array(numbers, dtype=numpy.uint64).reshape(-1, 2)

    def export(self, format: Literal["kmers", "graph", "unitigs", "gfa"], file: StrPath, **options: object) -> Path:
        """Writes the result as text, with the options of `assay result export`, such as `memory="1GB"`.

        "unitigs" is FASTA with abundances, as BCALM writes it.
        """
        return _program.export_into(file, [format, *flags(**options)], [self._checked_folder()], self._environment)

    def _query(self, arguments: list[str], stdin: str | None = None) -> str:
        return _program.output(["result", "query", self._checked_folder(), *arguments], self._environment, stdin)

    def _run(self, *arguments):
        self._checked_folder()
        return _program.run(["result", *arguments], self._environment)

    def _checked_folder(self) -> Path:
        # Without it, the program would take the folder for one that `assay reference` wrote, and check nothing.
        if self._environment is not None and not (self.folder / "receipt.json").exists():
            raise Error(f"{self.folder} has lost its receipt; fetch the result again")
        return self.folder
