"""Reads that a grid keeps."""

from __future__ import annotations

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .grid import Grid


class Dataset:
    """The input of a job that was submitted with `keep_input=True`. `Grid.submit` takes it like a file.

    `bytes` is the room that it takes, if it came from `Grid.datasets`.
    """

    def __init__(self, grid: Grid, id: str, bytes: int | None = None) -> None:
        self.grid = grid
        self.id = id
        self.bytes = bytes

    def __repr__(self) -> str:
        return f"<assay.Dataset {self.id}>"

    def __fspath__(self) -> str:
        return f"dataset:{self.id}"

    def delete(self) -> None:
        """Deletes it from the grid for good."""
        self.grid._run("dataset", "delete", self.id)
