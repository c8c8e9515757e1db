"""Looking up k-mers and genes, in a folder or in a result or study that stays on a grid."""

from __future__ import annotations

import csv
import json
import os
from abc import ABC, abstractmethod
from collections.abc import Iterable
from itertools import groupby
from typing import TYPE_CHECKING, Any, TypedDict

import numpy

from . import _program
from ._program import Error, StrPath, flags

if TYPE_CHECKING:
    from numpy.typing import NDArray


class Coverage(TypedDict):
    """What a result has of one sequence. The median counts each k-mer that is not solid as 0.

    A sequence with no k-mer, such as a protein, cannot be looked up, and has None for both.
    """

    name: str
    kmers: int
    solid: int | None
    median_count: int | None


class SampleCoverage(Coverage):
    """What one sample of a study has of one sequence."""

    sample: str


class _Queried(ABC):
    @abstractmethod
    def _query(self, arguments: list[str], stdin: str | None = None) -> str:
        """What `assay result query` prints for this."""

    def _count_lines(self, kmers: str | bytes | Iterable[str | bytes], *options: str) -> tuple[list[str], int | None]:
        """The lines that the program prints, and how many k-mers a list has."""
        if isinstance(kmers, bytes):
            kmers = kmers.decode()
        entries = [kmers] if isinstance(kmers, str) else [_as_text(kmer) for kmer in kmers]
        for place, entry in enumerate(entries):
            # The program splits its input at white space, so the later counts would belong to other k-mers.
            if len(entry.split()) != 1:
                raise Error(f"entry {place}, {entry!r}, is not one k-mer")
        printed = self._query([*options, "-"], "".join(f"{entry}\n" for entry in entries))
        return printed.split("\n")[:-1], None if isinstance(kmers, str) else len(entries)

    def _coverage(self, file: StrPath, *options: str) -> list[Any]:
        return list(json.loads(self._query([*options, "--json", f"--fasta={os.fspath(file)}"])))


class Searchable(_Queried):
    """A k-mer result. From a grid, only what is needed is fetched, and every count is proven against the receipt."""

    def query(self, kmers: str | bytes | Iterable[str | bytes]) -> NDArray[numpy.uint64]:
        """The count of each k-mer in a list, or along one sequence, from either strand.

        It is 0 for a k-mer that is not solid, or has an N.
        """
        return _counts_in(*self._count_lines(kmers))

    def query_fasta(self, file: StrPath) -> list[Coverage]:
        """How much of each sequence in a FASTA file the result has. K-mers with an N are left out."""
        return self._coverage(file)


class SearchableStudy(_Queried):
    """A study. Every count is proven against its signed list of samples. If some have no result, it takes `allow_lacking=True`."""

    def query(
        self, kmers: str | bytes | Iterable[str | bytes], *, allow_lacking: bool = False
    ) -> dict[str, NDArray[numpy.uint64]]:
        """For each sample, the count of each k-mer in a list, or along one sequence, as for one result."""
        (_header, *lines), listed = self._count_lines(kmers, *flags(allow_lacking=allow_lacking))
        samples = groupby(lines, lambda line: next(csv.reader([line], delimiter="\t"))[0])
        return {sample: _counts_in(list(its_lines), listed) for sample, its_lines in samples}

    def query_fasta(self, file: StrPath, *, allow_lacking: bool = False) -> list[SampleCoverage]:
        """A row for each sample and each sequence in a FASTA file, as `pandas.DataFrame` takes them."""
        return self._coverage(file, *flags(allow_lacking=allow_lacking))


def _counts_in(lines: list[str], listed: int | None) -> NDArray[numpy.uint64]:
    if listed not in (None, len(lines)):
        raise Error("an entry is longer than k; give a sequence alone, and not in a list")
    return numpy.array([int(line.rpartition("\t")[2]) for line in lines], dtype=numpy.uint64)


def _as_text(kmer: object) -> str:
    return kmer.decode() if isinstance(kmer, bytes) else str(kmer)


class _Published(_Queried):
    def __init__(self, url: str, *, grid_key: str | None = None, any_key: bool = False, ca: StrPath | None = None) -> None:
        self.url = url
        self._flags = flags(grid_key=grid_key, any_key=any_key, ca=ca)

    def __repr__(self) -> str:
        return f"<assay.{type(self).__name__} {self.url}>"

    def _query(self, arguments: list[str], stdin: str | None = None) -> str:
        return _program.output(["result", "query", *self._flags, self.url, *arguments], stdin=stdin)


class PublishedResult(_Published, Searchable):
    """A result that has a public page. It needs no token. `grid_key` and `any_key` are as for a Grid."""


class PublishedStudy(_Published, SearchableStudy):
    """A study that has a public page. It needs no token. `grid_key` and `any_key` are as for a Grid."""
