"""Builds a wheel that carries the `assay` program.

The program is compiled from the repository around this folder, unless ASSAY_PROGRAM names one that is already built.
"""

import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from setuptools import Distribution, setup
from setuptools.command.bdist_wheel import bdist_wheel
from setuptools.command.build_py import build_py

MANIFEST = Path(__file__).resolve().parent.parent / "Cargo.toml"


def compile_program():
    build = ["cargo", "build", "--release", "--locked", "--manifest-path", MANIFEST]
    if sys.platform != "linux":  # The lab, which is the practice grid, runs only there.
        build += ["--no-default-features"]
    build += ["--package", "assay", "--bin", "assay", "--message-format", "json-render-diagnostics"]
    messages = subprocess.run(build, check=True, stdout=subprocess.PIPE).stdout.splitlines()
    return next(path for path in (json.loads(line).get("executable") for line in messages) if path)


class BuildWithProgram(build_py):
    def run(self):
        super().run()
        program = Path(os.environ.get("ASSAY_PROGRAM") or compile_program())
        folder = Path(self.build_lib, "assay", "bin")
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        shutil.copy(program, folder / ("assay.exe" if program.suffix == ".exe" else "assay"))


class PlatformWheel(bdist_wheel):
    """The program is for one platform, but it does not link to Python, so any version of that will do."""

    def get_tag(self):
        return "py3", "none", super().get_tag()[2]


class BinaryDistribution(Distribution):
    def has_ext_modules(self):
        return True


setup(
    version=re.search(r'^version = "(.*)"', MANIFEST.read_text(), re.MULTILINE)[1],
    distclass=BinaryDistribution,
    cmdclass={"build_py": BuildWithProgram, "bdist_wheel": PlatformWheel},
)
