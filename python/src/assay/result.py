"""A fetched result. Nothing here needs the grid."""

import json
from pathlib import Path

import numpy

from . import _program
from ._program import Error, flags


class Result:
    """A folder that `Job.fetch` or `assay job fetch` wrote. `only` says which files were fetched, if not all."""

    def __init__(self, folder, only=None, *, _environment=None):
        self.folder = Path(folder).absolute()
        self._only = only
        # The settings of the Grid that it was fetched from, with its pinned key.
        self._environment = _environment

    def __repr__(self):
        return f"<assay.Result {self.folder}>"

    def verify(self, grid_key=None):
        """Checks every byte against the root, and the receipt's signature. Returns the root, or raises assay.Error."""
        return self._run("verify", *flags(only=self._only, grid_key=grid_key), self.folder)["root"]

    def summary(self):
        """A k-mer job's totals, as a dictionary."""
        return json.loads(self._run("read", self.folder, "summary.json"))

    def spectrum(self):
        """A k-mer job's spectrum, as an array with a row for each count: the count, and how many k-mers have it."""
        numbers = self._run("read", self.folder, "spectrum.histo").split()
        return numpy.array(numbers, dtype=numpy.uint64).reshape(-1, 2)

    def query(self, kmers):
        """The count of each k-mer, from either strand, as an array. It is 0 for one that is not solid."""
        kmers = [kmers] if isinstance(kmers, str) else [str(kmer) for kmer in kmers]
        for place, kmer in enumerate(kmers):
            # The program splits its input at white space, so the later counts would belong to other k-mers.
            if len(kmer.split()) != 1:
                raise Error(f"entry {place}, {kmer!r}, is not one k-mer")
        answers = self._run("query", self.folder, "-", stdin="".join(f"{kmer}\n" for kmer in kmers))
        return numpy.array([answer["count"] for answer in answers], dtype=numpy.uint64)

    def _run(self, *arguments, stdin=None):
        # Without it, the program would take the folder for one that `assay reference` wrote, and check nothing.
        if self._environment is not None and not (self.folder / "receipt.json").exists():
            raise Error(f"{self.folder} has lost its receipt; fetch the result again")
        return _program.run(["result", *arguments], self._environment, stdin)
