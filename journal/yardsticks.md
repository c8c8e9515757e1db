# Yardsticks for a scarce link and diverse reads

Our headline assumed 10 Gbit/s and reads of high, even coverage. A citizen group has a tenth of that link, and an ocean's reads. No benchmark showed what that costs,
so we built the reads `ocean` and `soil`, and the benchmark `commons`, before changing the product. [Measuring](../contributing/measuring.md) says how to run them.

## The reads

They are plausible, and fitted to no real study. The aim was a plain model's 0.25 distinct k-mers a base and 0.17 singletons, at any size, with the rough edges of `natural` added.

- **Levels of coverage, not species.** A fixed list of species needs fewer entries in a small sample, which changes the tail. So the genomes lie end to end in 256 levels of coverage,
  each a share of the whole. The tables have one size for any sample, and a read is made from its number alone.
- **No library `exp`.** Its last bits differ between machines, and the bytes must not. Repeated squaring needs only multiplication.
- **Our first version was too easy.** With repeats in place of an eighth of the unique sequence, `ocean` had 0.230 distinct k-mers a base and 0.156 singletons, where the plain model has 0.247 and 0.168.
  The repeats now come on top, so the stated mean coverage is that of the rest. Over all of the genomes it is an eighth less.

| Distinct k-mers, and singletons, for each base | 10 Mbases | 100 Mbases | 4 Gbases |
|---|---|---|---|
| `ocean` | 0.244, 0.167 | 0.243, 0.165 | 0.238, 0.162 |
| `soil` | 0.424, 0.303 | 0.420, 0.299 | 0.416, 0.296 |

They fall a little with the size, probably because the largest repeat families grow with it.

| Bytes a base, in version 0.8.0 | `natural` | `ocean` | `soil` |
|---|---|---|---|
| Input | 0.252 | 0.259 | 0.259 |
| **At 4 Gbases:** shuffle | 0.502 | 0.599 | 0.620 |
| Witnesses and shards together | 0.079 | 0.179 | 0.314 |
| **At 20 TB:** shuffle | 0.578 | 0.594 | 0.596 |
| Witnesses | 0.079 | 0.153 | 0.283 |
| Shards | 0.035 | 0.087 | 0.140 |

The rows for 4 Gbases are from the `stages` example, with 500 mappers and 500 reducers. Those for 20 TB are from `full_buckets 9500000000000 64 512 4000 SHAPE`, whose reads have each shape's
coverage, strains and rate of errors, but no repeats or trimming. With 32 buckets its slice has only 8 Mbases, and its figures are nearly twice as large, so keep to 64.

## The benchmark

| Option | |
|---|---|
| `miniature` with other reads | Its link is the notaries' own limit, which counts payload alone. It cannot show headers, losses or a full queue. Not tried. |
| A second harness, with only the servers in a namespace | It would repeat the deployment, churn and timeline of `homes`. Not tried. |
| **`homes`, with the servers behind one shaped link** | Chosen. It also brings default workers, 80 ms round trips and 0.1% loss. |

Every NAT is port-restricted, so that relaying does not hide the job's own bytes. The benchmark watches from inside the site, so that its requests are not counted.
Each build is configured by its own `assay init`, since an older configuration would hold a newer build to the older format.

## First runs

These are of version 0.8.0, once each, with seed 1. **The machine was overloaded throughout, so the seconds say little.** The floor is 213 s, and the roofline 295 s.

| | Calm | Hostile |
|---|---|---|
| Link full inwards | 0 to 190 s | 0 to 215 s |
| Acknowledged | at 199 s | at about 435 s |
| End | 565 s, with the right root | None. The machine's disk filled at 723 s, when no reducer had finished. |

| Bytes a base over the link, in the calm leg | In | Out |
|---|---|---|
| The input, once | 0.259 | 0.259 |
| Witnesses | 0.107 | |
| Result | 0.073 | |
| More from or to workers | 0.067 | 0.117 |
| Headers and messages | 0.077 | 0.082 |
| The kernel's total | 0.583 | 0.459 |

The calm upload used 83% of the link. Mappers ended at 420 s, and the link was then full inwards until the end. In the hostile leg:

- The link was full outwards from 45 s on. By 390 s the notaries had sent the input 1.85 times. A worker lives for 250 s on average, and one copy of the input needs 166 s to go out.
- **One notary held up the upload for over three minutes.** It had saved 54 parts where the others had about 75, and took in no more while bytes from workers filled its eighth of the link.
  The link was over half idle inwards meanwhile. We did not find out what those bytes were for.
- The notaries' limits add up to the whole link in payload, which leaves nothing for headers. The two connections to workers that we looked at had sent a third and three quarters of their bytes again.
