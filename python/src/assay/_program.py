"""Running the `assay` program that this package carries."""

from __future__ import annotations

import json
import os
import re
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path, PurePath
from typing import IO, Union

StrPath = Union[str, "os.PathLike[str]"]

PROGRAM = Path(__file__).parent / "bin" / ("assay.exe" if os.name == "nt" else "assay")
# The exit code of a wait whose time ran out.
TIMED_OUT = 3
# A whole command line has at most 32,767 letters on Windows.
_NAMES_LETTERS_MAX = 20_000
# What a k-mer result or a study has at the top of its folder. An export may lie beside these.
_RESULT_NAMES = ("receipt.json", "origin.json", "summary.json", "spectrum.histo", "graph", "study.json", "samples")


class Error(Exception):
    """The grid or the program refused, or failed. The message says why, and what to try."""

    def __init__(self, message, exit_code=1):
        super().__init__(message)
        self.exit_code = exit_code


def flags(**options):
    """Command-line flags for keyword arguments: `min_count=3` gives `--min-count=3`, and a list repeats its flag."""
    words = []
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        for one in value if isinstance(value, (list, tuple)) else [value]:
            if one is True:
                words.append(flag)
            elif one is not None and one is not False:
                words.append(f"{flag}={one}")
    return words


def trusting(environment: Mapping[str, str] | None, grid_key: str | None, any_key: bool) -> dict[str, str]:
    """`environment`, with the settings that say whose signature is accepted."""
    given = {"ASSAY_GRID_KEY": grid_key, "ASSAY_ANY_KEY": "1" if any_key else None}
    return {**(environment or {}), **{name: str(value) for name, value in given.items() if value is not None}}


def time_limit(seconds: float | None) -> str | None:
    """A time as `--timeout` takes it."""
    return None if seconds is None else f"{max(1, round(seconds * 1000))}ms"


@contextmanager
def input_arguments(files: StrPath | Iterable[StrPath]) -> Iterator[list[str]]:
    """The arguments that name one file or several. More than a command line holds go into a list, which lasts as long as this."""
    names = [_input_name(file) for file in ([files] if isinstance(files, (str, os.PathLike)) else files)]
    if sum(len(name) + 3 for name in names) <= _NAMES_LETTERS_MAX:
        yield names
        return
    for name in names:
        if not name or name != name.strip() or re.search("[\r\n\ud800-\udfff]", name):
            raise Error(f"{name!r} cannot be a line of a list, which so many files need; rename it")
    with tempfile.TemporaryDirectory() as folder:
        listing = Path(folder, "files.txt")
        listing.write_text("\n".join(names), encoding="utf-8")
        yield [f"@{listing}"]


def _input_name(file: StrPath) -> str:
    """A Path always means a file. It drops the `./` that tells a file from a list, the standard input, a job, a dataset or a study."""
    name = os.fspath(file)
    return f"./{name}" if isinstance(file, PurePath) and re.match("@|-$|job:|dataset:|study:", name) else name


def run(arguments, environment=None):
    """Runs a command and returns its JSON. Its warnings are passed on to our standard error."""
    return json.loads(output([*arguments[:2], "--json", *arguments[2:]], environment))


def export_into(
    file: StrPath, arguments: Sequence[str], results: Sequence[Path], environment: Mapping[str, str] | None
) -> Path:
    """Runs `assay result export` on the folders `results`. Its output becomes `file`, which appears only once it is whole."""
    path = Path(file).resolve()
    for folder in results:
        if any(path.is_relative_to((folder / name).resolve()) for name in _RESULT_NAMES):
            raise Error(f"{path} would be part of the result in {folder}; export it to another name")
    if path.exists() and not path.is_file():
        raise Error(f"{path} is not a regular file")
    with tempfile.TemporaryDirectory(prefix=".assay-", dir=path.parent) as staging:
        partial = Path(staging, path.name)
        with partial.open("wb") as stdout:
            output(["result", "export", *arguments, *results], environment, stdout=stdout)
        return partial.replace(path)


def output(
    arguments: Sequence[StrPath],
    environment: Mapping[str, str] | None = None,
    stdin: str | None = None,
    stdout: IO[bytes] | int = subprocess.PIPE,
) -> str:
    """Runs a command and returns what it printed, unless that goes to the file `stdout`."""
    reader, writer = os.pipe()
    with ThreadPoolExecutor(1) as thread:
        remarks = thread.submit(_pass_on_remarks, reader)
        with open(writer, "wb") as stderr:
            ended = subprocess.run(
                [PROGRAM, *arguments],
                env={**os.environ, **(environment or {})},
                input=stdin,
                stdout=stdout,
                stderr=stderr,
                encoding="utf-8",
            )
    if ended.returncode != 0:
        raise Error(remarks.result().strip().removeprefix("error: "), ended.returncode)
    return ended.stdout or ""


def _pass_on_remarks(descriptor: int) -> str:
    """Shows the program's warnings, and why it is waiting, as they come. Returns the rest of its standard error."""
    rest = []
    with open(descriptor, encoding="utf-8", errors="replace") as lines:
        for line in lines:
            if line.startswith(("warning", "Waiting")):
                print(line, end="", file=sys.stderr, flush=True)
            else:
                rest.append(line)
    return "".join(rest)


def main():
    """The `assay` command that the wheel installs."""
    if os.name == "nt":
        sys.exit(subprocess.call([PROGRAM, *sys.argv[1:]]))
    os.execv(PROGRAM, ["assay", *sys.argv[1:]])
