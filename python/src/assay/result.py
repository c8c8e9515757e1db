"""A fetched result. Nothing here needs the grid."""

import json
from pathlib import Path

import numpy

from . import _program
from ._program import flags


class Result:
    """A folder that `Job.fetch` or `assay job fetch` wrote. `only` says which files were fetched, if not all."""

    def __init__(self, folder, only=None):
        self.folder = Path(folder).absolute()
        self._only = only

    def __repr__(self):
        return f"<assay.Result {self.folder}>"

    def verify(self, grid_key=None):
        """Checks every byte against the root, and the receipt's signature. Returns the root, or raises assay.Error."""
        return _program.run(["result", "verify", *flags(only=self._only, grid_key=grid_key), self.folder])["root"]

    def summary(self):
        """A k-mer job's totals, as a dictionary."""
        return json.loads((self.folder / "summary.json").read_text())

    def spectrum(self):
        """A k-mer job's spectrum, as an array with a row for each count: the count, and how many k-mers have it."""
        numbers = (self.folder / "spectrum.histo").read_text().split()
        return numpy.array(numbers, dtype=numpy.uint64).reshape(-1, 2)

    def query(self, kmers):
        """The count of each k-mer, from either strand, as an array. It is 0 for one that is not solid."""
        if isinstance(kmers, str):
            kmers = [kmers]
        answers = _program.run(["result", "query", self.folder, "-"], stdin="".join(f"{kmer}\n" for kmer in kmers))
        return numpy.array([answer["count"] for answer in answers], dtype=numpy.uint64)
