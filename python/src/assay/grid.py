"""A grid, and its jobs."""

from __future__ import annotations

import os
import threading
from typing import Any

from tqdm.auto import tqdm

from . import _program
from ._program import Error, StrPath, flags
from .dataset import Dataset
from .lookup import Searchable
from .result import Result
from .study import Study

_PROGRESS_SECONDS = 2


class JobFailed(Error):
    """The job has ended without a result."""


class Grid:
    """A grid that you have a token for.

    What is left out is taken from the environment (ASSAY_API, ASSAY_TOKEN and so on) or from the configuration file, as
    the `assay` command does. Verifying and querying need a `grid_key`, or `any_key=True` to accept anybody's signature.
    """

    def __init__(self, api=None, token=None, *, config=None, ca=None, grid_key=None, any_key=False):
        if isinstance(api, (list, tuple)):
            api = ",".join(api)
        settings = {"API": api, "TOKEN": token, "CONFIG": config, "CA": ca}
        # They go in the environment, since other users of this machine can read a command's arguments.
        given = {f"ASSAY_{name}": str(value) for name, value in settings.items() if value is not None}
        self._environment = _program.trusting(given, grid_key, any_key)

    def submit(self, files=(), **options):
        """Uploads one file or several, and returns the Job once the grid has acknowledged it.

        The options are those of `assay job submit`, such as `k=31`, `min_count=2`, `trim_adapters=True`, `trim_tails=True`, `name="harbour"`,
        `keep_input=True`, `result_size="2GB"` or `pipeline="pipeline.toml"`. A Dataset or a Study may stand among the files.
        `from_command="lz4 -dc a.fq.lz4"`, or a list of such lines, reads programs' output if they succeed.
        With a `key`, calling this again resumes the upload, and never makes a second job.
        """
        if options.get("samples") is not None and options.get("pipeline") is None:
            raise Error("a sheet's samples are counted in a job each; call submit_samples")
        with _program.input_arguments(files) as names:
            acknowledged = self._run("job", "submit", *flags(**options), "--", *names)
        return Job(self, acknowledged["id"])

    def submit_samples(self, sheet: StrPath, **options: object) -> dict[str, Job]:
        """Counts each sample of a sheet in a job of its own, and returns the jobs by sample.

        It takes the k-mer options of `submit`. Calling it again finds the jobs that were made, and makes only the others.
        """
        if options.get("pipeline") is not None:
            raise Error("a pipeline reads all of a sheet's samples in one job; call submit([], samples=..., pipeline=...)")
        rows = self._run("job", "submit", *flags(samples=os.fspath(sheet), **options))
        return {row["sample"]: Job(self, row["id"]) for row in rows}

    def submit_study(self, sheet: StrPath, name: str, **options: object) -> Study:
        """Makes the study `name` of a sheet's samples, or adds them to it, and returns it once the grid has their reads.

        It takes the k-mer options of `submit`. If a sample cannot be submitted, the others still are, and then it raises assay.Error.
        """
        self.submit_samples(sheet, name=name, **options)
        return self.study(name)

    def study(self, name: str) -> Study:
        """The study that has this name or id. `at` gives one of its versions."""
        status = self._run("study", "status", "--", name)
        is_whole = name.removeprefix("study:") in (status["name"], status["id"])
        return Study(self, status["id"], status["name"], None if is_whole else status["version"])

    def studies(self) -> list[Study]:
        """Every study, oldest first."""
        return [Study(self, row["id"], row["name"]) for row in self._run("study", "list")]

    def datasets(self) -> list[Dataset]:
        """The inputs that the grid keeps."""
        return [Dataset(self, row["id"], row["bytes"]) for row in self._run("dataset", "list")]

    def job(self, name):
        """The job that has this id, this start of an id, or this name."""
        return Job(self, self._run("job", "status", "--", name)["id"])

    def jobs(self):
        """Every job, oldest first."""
        return [Job(self, status["id"]) for status in self._run("job", "list")]

    def _run(self, *arguments):
        return _program.run(arguments, self._environment)


class Job(Searchable):
    """An acknowledged job. It carries on whether or not this program does. Once it is finalized, it can be queried."""

    def __init__(self, grid, id):
        self.grid = grid
        self.id = id

    def __repr__(self):
        return f"<assay.Job {self.id}>"

    def status(self):
        """The job's status now, as `assay job status --json` prints it."""
        return self.grid._run("job", "status", self.id)

    def explain(self) -> dict[str, Any]:
        """What the job waits for, as `assay job explain --json` prints it."""
        return self.grid._run("job", "explain", self.id)

    def profile(self, tasks: bool = False) -> dict[str, Any]:
        """Where its time went, as `assay job profile --json` prints it. With `tasks`, it has every finished task's times."""
        return self.grid._run("job", "profile", *flags(tasks=tasks or None), self.id)

    @property
    def root(self):
        """The hash of the whole result, or None until the job is finalized. After that it never changes."""
        return self.status()["root"]

    @property
    def dataset(self) -> Dataset | None:
        """The job's input, if the grid keeps it."""
        status = self.status()
        id = status.get("dataset")
        return None if id is None or status.get("dataset_deleted") else Dataset(self.grid, id)

    def wait(self, timeout=None, progress=True):
        """Waits until the job is finalized, and returns it. An outage of the grid is waited out.

        It raises JobFailed if the job ends without a result, and TimeoutError after `timeout` seconds.
        """
        limit = _program.time_limit(timeout)
        layout = "{desc} {percentage:3.0f}%|{bar}| {elapsed}{postfix}"
        with tqdm(total=100, desc=self.id, bar_format=layout, disable=not progress) as bar:
            ended = threading.Event()
            if progress:
                threading.Thread(target=self._follow, args=(bar, ended), daemon=True).start()
            try:
                # One process for the whole wait, since a new one may take many seconds to reach the grid.
                self.grid._run("job", "wait", *flags(timeout=limit), self.id)
            except Error as error:
                self._explain(error, timeout)
            finally:
                ended.set()
            bar.set_postfix_str("finalized", refresh=False)
            bar.update(100 - bar.n)
        return self

    def fetch(self, folder, only=None):
        """Downloads the result into a new or empty folder, checking every byte, and returns the Result.

        `only` names the files or folders to fetch, such as `"spectrum.histo"`.
        """
        self.grid._run("job", "fetch", *flags(out=os.fspath(folder), only=only), self.id)
        return Result(folder, only, _environment=self.grid._environment)

    def cancel(self):
        """Stops the job, and deletes its input from the grid."""
        self.grid._run("job", "cancel", self.id)

    def _query(self, arguments: list[str], stdin: str | None = None) -> str:
        return _program.output(["result", "query", f"job:{self.id}", *arguments], self.grid._environment, stdin)

    def _explain(self, error, timeout):
        """Raises what a wait's error stands for, unless the job turns out to be finalized."""
        try:
            status = self.status()
        except Error:
            status = {}
        if status.get("failure") is not None:
            raise JobFailed(status["failure"]) from None
        if error.exit_code != _program.TIMED_OUT:
            raise error
        if status.get("root") is None:
            raise TimeoutError(f"job {self.id} has not ended after {timeout} s") from None

    def _follow(self, bar, ended):
        while not ended.wait(_PROGRESS_SECONDS):
            try:
                activity = self.status()["activity"]
            except Error:
                activity = None
            if not ended.is_set():
                self._show(bar, activity)

    def _show(self, bar, activity):
        if activity is None:
            return bar.set_postfix_str("the grid does not answer")
        seconds = activity.get("eta_s")
        bar.set_postfix_str("" if seconds is None else f"{tqdm.format_interval(seconds)} left", refresh=False)
        bar.update(max(0, (activity.get("work_done_percent") or 0) - bar.n))
