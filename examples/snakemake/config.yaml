# Each sample is one job. Its files may be in any format that `assay job submit` reads. Put a name such as "1.10" in quotes.
samples:
  estuary: [reads/estuary_1.fq.gz, reads/estuary_2.fq.gz]
  harbour: [reads/harbour.fq]

# The k-mers to look up in every sample, one a line.
markers: markers.txt

k: 31
min_count: 2

# A job that failed or was cancelled stays so. To submit its sample again, raise that sample's attempt, as in {harbour: 2}.
attempts: {}
