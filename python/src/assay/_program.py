"""Running the `assay` program that this package carries."""

import json
import os
import subprocess
import sys
from pathlib import Path

PROGRAM = Path(__file__).parent / "bin" / ("assay.exe" if os.name == "nt" else "assay")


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


def run(arguments, environment=None, stdin=None):
    """Runs a command and returns its JSON. Its warnings are passed on to our standard error."""
    ended = subprocess.run(
        [PROGRAM, *arguments[:2], "--json", *arguments[2:]],
        env={**os.environ, **(environment or {})},
        input=stdin,
        capture_output=True,
        encoding="utf-8",
    )
    if ended.returncode != 0:
        raise Error(ended.stderr.strip().removeprefix("error: "), ended.returncode)
    sys.stderr.writelines(line for line in ended.stderr.splitlines(keepends=True) if line.startswith("warning"))
    return json.loads(ended.stdout)


def main():
    """The `assay` command that the wheel installs."""
    if os.name == "nt":
        sys.exit(subprocess.call([PROGRAM, *sys.argv[1:]]))
    os.execv(PROGRAM, ["assay", *sys.argv[1:]])
