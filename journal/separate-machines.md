# Scaling over separate machines: not measured

The main job has **not** been timed on 25, 50 and 100 machines, nor with 20 Gbases on a grid. Nor is it known whether
twice the notaries serve and seal twice as much. We asked for 142 machines, and later for 110, and none could be started
either time. The only runs on separate machines so far are the fault tests, on 30, which say nothing about speed.

## The experiment that is ready
Three coordinators, three or six notaries, and a client, at one site. Workers of one core at two more, 40 and 80 ms from the
first and 100 ms from each other. A notary can send 200 Mbit/s, and a worker 20 to its peers. Four workers lie (`always`, and
`once` in each of count, shuffle and graph), and a tenth are lost when the last mapper commits.

The reads are `assay lab reads --bases 1.25G --seed N` for N from 1 to 16, as FASTA. The first four files are the job for 25, 50
and 100 workers, and for three notaries against six. All sixteen are the large job. `assay reference` has run both: 5 Gbases
in 32 s and 20 Gbases in 173 s, on 8 threads of a busy machine.

`assay init` gives each host one coordinator and one notary. For six notaries, list them in `grid.toml` and run
`assay reconfigure`, which does not issue certificates for added hosts.

## What to expect
This is arithmetic, to be held against the measurement. 5 Gbases make 1.25 GB of parts and about 2.7 GB of segments.

| | 25 workers | 50 | 100 |
|---|---|---|---|
| Segments over the workers' uplinks | 43 s | 22 s | 11 s |
| Parts from six notaries | 8 s | 8 s | 8 s |
| Parts from three notaries | 17 s | 17 s | 17 s |

So uplinks should limit the small fleets, and the notaries' links should take over between 65 and 130 workers.
