"""A study: the samples of one or more sheets, on a grid or in a folder."""

from __future__ import annotations

import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

from . import _program
from ._program import Error, StrPath, flags
from .lookup import SearchableStudy
from .result import Result

if TYPE_CHECKING:
    from .grid import Grid


class Study(SearchableStudy):
    """A study on a grid: its newest version, or one `version`.

    `Grid.submit` takes it like a file, and pools its kept reads. `Grid.submit_study` takes it like a sheet, and counts each sample again.
    """

    def __init__(self, grid: Grid, id: str, name: str, version: int | None = None) -> None:
        self.grid = grid
        self.id = id
        self.name = name
        self.version = version
        self._text = id if version is None else f"{id}@{version}"

    def __repr__(self) -> str:
        return f"<assay.Study {self.name} {self._text}>"

    def __fspath__(self) -> str:
        return f"study:{self._text}"

    def at(self, version: int) -> Study:
        """One version of it, which no later sheet changes."""
        return Study(self.grid, self.id, self.name, version)

    def status(self) -> dict[str, Any]:
        """Its status now, as `assay study status --json` prints it. "samples" has a row for each."""
        return self.grid._run("study", "status", self._text)

    def wait(self, timeout: float | None = None, *, allow_lacking: bool = False) -> Study:
        """Waits until every sample's job has ended, and returns the study.

        It raises assay.Error if a sample has no result, unless `allow_lacking` is set, and TimeoutError after `timeout` seconds.
        """
        try:
            self.grid._run("study", "wait", *flags(timeout=_program.time_limit(timeout)), self._text)
        except Error as error:
            if error.exit_code == _program.TIMED_OUT:
                raise TimeoutError(f"study {self.name} is not ready after {timeout} s") from None
            if not allow_lacking or self.status()["counting"] > 0:
                raise
        return self

    def fetch(self, folder: StrPath, only: str | Sequence[str] | None = None) -> FetchedStudy:
        """Downloads every sample's result, or `only` some files of each, checking every byte."""
        self.grid._run("study", "fetch", *flags(out=os.fspath(folder), only=only), self._text)
        return FetchedStudy(folder, only, _environment=self.grid._environment)

    def publish(self, *, authors: str | Sequence[str] = (), **page: str | bool) -> str:
        """Gives it a public page, with any of `title`, `description`, `licence` and `doi`, and returns the page's address.

        It takes an admin token. To publish a later version too, call `at(version).publish()`. A published version keeps its
        title, authors, licence and DOI, unless you pass `correct=True`.
        """
        return str(self.grid._run("study", "publish", *flags(author=authors, **page), self._text)["url"])

    def unpublish(self) -> None:
        """Withdraws every published version."""
        self.grid._run("study", "unpublish", self._text)

    def remove(self, *samples: str) -> None:
        """Leaves these samples out of its later versions."""
        self.grid._run("study", "remove", "--", self._text, *samples)

    def delete(self, *, with_inputs: bool = False) -> None:
        """Deletes it for good, with its samples' results, and if `with_inputs` is set with its kept reads."""
        self.grid._run("study", "delete", *flags(with_inputs=with_inputs), self._text)

    def _query(self, arguments: list[str], stdin: str | None = None) -> str:
        return _program.output(["result", "query", os.fspath(self), *arguments], self.grid._environment, stdin)


class FetchedStudy(SearchableStudy):
    """A folder that `Study.fetch` or `assay study fetch` wrote. Nothing here needs the grid."""

    def __init__(
        self,
        folder: StrPath,
        only: str | Sequence[str] | None = None,
        *,
        grid_key: str | None = None,
        any_key: bool = False,
        _environment: Mapping[str, str] | None = None,
    ) -> None:
        self.folder = Path(folder).absolute()
        self._only = only
        self._environment = _program.trusting(_environment, grid_key, any_key)

    def __repr__(self) -> str:
        return f"<assay.FetchedStudy {self.folder}>"

    def verify(self, grid_key: str | None = None) -> str:
        """Checks every byte against the grid's signed list of samples. Returns that list's checksum, or raises assay.Error."""
        return str(self._verdict(grid_key)["checksum"])

    def results(self) -> dict[str, Result]:
        """Each sample's result, once the whole folder is verified."""
        samples = self._verdict(None)["samples"]
        return {it["name"]: Result(self.folder / it["folder"], self._only, _environment=self._environment) for it in samples}

    def export_matrix(self, file: StrPath, **options: object) -> Path:
        """Writes the counts of k-mers by sample, with the options of `assay result export matrix`, such as `min_samples=3`."""
        return _program.export_into(file, ["matrix", *flags(**options)], [self.folder], self._environment)

    def _verdict(self, grid_key: str | None) -> dict[str, Any]:
        arguments = ["result", "verify", *flags(only=self._only, grid_key=grid_key), self.folder]
        return dict(_program.run(arguments, self._environment))

    def _query(self, arguments: list[str], stdin: str | None = None) -> str:
        return _program.output(["result", "query", self.folder, *arguments], self._environment, stdin)
