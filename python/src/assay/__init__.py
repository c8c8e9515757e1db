"""Submit jobs to an assay grid, and read their verified results.

    result = assay.Grid().submit(["a.fq.gz", "b.fq.gz"], k=31).wait().fetch("result")
    counts, kmers = result.spectrum().T

Every call runs the `assay` program that this package carries. So uploads resume, coordinators fail over and results are
checked exactly as they are on the command line.
"""

from ._program import Error
from .dataset import Dataset
from .grid import Grid, Job, JobFailed
from .local import export_matrix, matrix, merge, reference
from .lookup import Coverage, PublishedResult, PublishedStudy, SampleCoverage
from .result import Result
from .study import FetchedStudy, Study

__all__ = [
    "Coverage",
    "Dataset",
    "Error",
    "FetchedStudy",
    "Grid",
    "Job",
    "JobFailed",
    "PublishedResult",
    "PublishedStudy",
    "Result",
    "SampleCoverage",
    "Study",
    "export_matrix",
    "matrix",
    "merge",
    "reference",
]
