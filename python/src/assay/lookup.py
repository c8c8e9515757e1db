"""Looking up k-mers and genes, in a folder or in a result that stays on a grid."""

from __future__ import annotations

import json
import os
from abc import ABC, abstractmethod
from collections.abc import Iterable
from typing import TYPE_CHECKING, TypedDict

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


class Searchable(ABC):
    """A k-mer result. From a grid, only what is needed is fetched, and every count is proven against the receipt."""

    def query(self, kmers: str | bytes | Iterable[str | bytes]) -> NDArray[numpy.uint64]:
        """The count of each k-mer in a list, or along one sequence, from either strand.

        It is 0 for a k-mer that is not solid, or has an N.
        """
        if isinstance(kmers, bytes):
            kmers = kmers.decode()
        entries = [kmers] if isinstance(kmers, str) else [_as_text(kmer) for kmer in kmers]
        for place, entry in enumerate(entries):
            # The program splits its input at white space, so the later counts would belong to other k-mers.
            if len(entry.split()) != 1:
                raise Error(f"entry {place}, {entry!r}, is not one k-mer")
        lines = self._query(["-"], "".join(f"{entry}\n" for entry in entries))
        if not isinstance(kmers, str) and lines.count("\n") != len(entries):
            raise Error("an entry is longer than k; give a sequence alone, and not in a list")
        return numpy.array([int(count) for count in lines.split()[1::2]], dtype=numpy.uint64)

    def query_fasta(self, file: StrPath) -> list[Coverage]:
        """How much of each sequence in a FASTA file the result has. K-mers with an N are left out."""
        return list(json.loads(self._query(["--json", f"--fasta={os.fspath(file)}"])))

    @abstractmethod
    def _query(self, arguments: list[str], stdin: str | None = None) -> str:
        """What `assay result query` prints for this result."""


def _as_text(kmer: object) -> str:
    return kmer.decode() if isinstance(kmer, bytes) else str(kmer)


class PublishedResult(Searchable):
    """A result that has a public page. It needs no token. Give `grid_key`, or the server could sign any result."""

    def __init__(self, url: str, *, grid_key: str | None = None, ca: StrPath | None = None) -> None:
        self.url = url
        self._flags = flags(grid_key=grid_key, ca=ca)

    def __repr__(self) -> str:
        return f"<assay.PublishedResult {self.url}>"

    def _query(self, arguments: list[str], stdin: str | None = None) -> str:
        return _program.output(["result", "query", *self._flags, self.url, *arguments], stdin=stdin)
