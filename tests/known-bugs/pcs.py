"""Volunteers' PCs."""
import json
import os
import pathlib
import subprocess

from lib import ASSAY, attempt, run


class Pc:
    """A volunteer's `assay worker run`, with an account of its own. `inside` is a command that enters its network."""

    def __init__(self, grid, name, *flags, inside=(), env=None):
        self.dir, self.env = pathlib.Path(name).resolve(), dict(os.environ, **(env or {}))
        self.argv = [*inside, ASSAY, "worker", "run", "--dir", self.dir]
        self.start("--invitation", grid.invite(name), *flags)

    def start(self, *flags):
        with open(f"{self.dir}.log", "a") as log:
            self.process = subprocess.Popen(list(map(str, [*self.argv, *flags])), stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self.env)

    def command(self, *args):
        return attempt(ASSAY, "worker", *args, "--dir", self.dir, timeout=150)

    def status(self):
        return json.loads(self.command("status", "--json").stdout or "{}")

    def log(self):
        return open(f"{self.dir}.log").read()

    def job_bytes(self):
        total = 0
        for folder in "shelf", "scratch":
            for at, _, names in os.walk(self.dir / folder):
                for name in names:
                    try:
                        total += os.stat(f"{at}/{name}").st_size
                    except OSError:
                        pass
        return total


def sh(line, inside=()):
    return run(*inside, "sh", "-ec", line)
