# A newcomer's trial of all three roles

- **Problem.** Each guide was written by whoever built its feature, and so could assume what a newcomer does not know.
- **Decision.** An independent check played the operator, a volunteer and a scientist from README.md and docs/ alone, and read the source only afterwards.
- **Result.** Every step could be completed, and no result was wrong or lost. Four things could have hurt an operator, and the worst invited them to hand out the signing key.
  Those and the smaller ones below are mended, mostly in words.
- **Status.** Current. [What stands](#what-stands) is not mended. The worst of it is that running jobs wait while hosts are added.

## What was tried

One machine, with four hosts made of Linux namespaces, a script in place of systemd, three workers at their default limits, and headless Chromium. The program was a development build.

| Role | Steps |
|---|---|
| Operator | Founded one host, set the page, approved requests, and grew to three during a job. Added and drained a fourth notary. Suspended and pardoned, and set a quota and retention. Rotated all three secrets. Backed up, and restored one host and then all. Installed another build during a job, whose root then matched `assay reference`. Loaded the alert rules in `promtool`, and found each metric that they name on the running grid. |
| Volunteer | Asked for an account, collected the code, opened the program, and joined with a code that was broken across lines. Changed limits, reached a data cap, paused, stopped, left, installed and uninstalled. |
| Scientist | Submitted the same reads as plain FASTQ, gzip, zstd, xz, BAM, a list and a pipe, which all gave one root. Used names, `--wait`, the dashboard, `fetch --only`, `verify`, `query`, `export`, `delete` and the Snakemake example. |

Not tried: `./run`, real systemd, a real desktop, a `.deb` file, ACME, buckets, draining a coordinator, an upgrade that changes a format, and a running Prometheus.

## What got in the way, and was mended

Worst first.

| Found | Mended |
|---|---|
| The guide said to give scientists "the grid key". `grid.toml`, the file that operators edit, began with `grid_key = ...`, which is the **private** key. The public key has the same name and length, in `client.toml`, beside the root token. | Both files open with a comment that says which is which, and the guide names the lines to send. Renaming the setting would be better, but would change a released format. |
| The guide said to wait after each install until its coordinator is ready. In growing from one host none is until the last, and the status meanwhile suggests forcing recovery. It also said that jobs go on in a larger grid, but they waited for the new notary. | `add-host` and the guide say when not to wait, and that jobs may. |
| `retention set 3m` meant three minutes, and was confirmed as "3m". Nothing asked again unless some result was older already. | A bare `m` is refused. |
| The backup command made a file that every user of the host could read. "Put the folder back" did not say to move the present one away, nothing said to back up `grid`, and nothing said that a full restore brings back deleted results. | The runbook has both commands, and says the rest. |
| `remove-drained` printed one command that disabled a unit which a notary-only host lacks, and then deleted the data whether or not the notary had stopped. | One command for each unit, and the deletion only after the notary's has succeeded. |
| `assay worker status \| head -1` could panic. | It exits quietly. |
| A pardoned worker went on saying that it was suspended, and neither `resume` nor opening it again helped. | It says that it tries every hour, or when restarted. |
| Two guides said that `assay reference` gives "the same files". The root is the same, but the same reads gave 2, 3, 4 and 5 shards. | They say to compare roots. |
| `query` and `export` of a partial result said only "No such file or directory". | They say what to fetch. |
| The dashboard headed a deleted job "finalized", and counted "1 notaries". | It says "deleted", and "1 notary". |
| A refusal said "you use 2.7 MB" while `quota list` said 1.8 MB. | It says that it counts the upload so far. |
| `worker install` did not say that the worker was still paused. Nothing said what to do with the `.deb` file, that `leave` does not outlast a login, or where the public page is. After the root token was changed, the operator was locked out until the first install, with no warning. | Each is now said. |

The mends that change behaviour have tests, in `tests/offline.rs` and `tests/cluster/dashboard.rs`.

## What stands

- **Running jobs wait while hosts are added,** once the old notaries have restarted and until the new one is up. A restarted notary will not vouch for an unfinished job while another
  notary is silent, and cannot tell that this one has never run. Installing the new host first does not help: it is turned away, and exits. In the trial the job went on within seconds of the last install.
- **The time left can be far too low.** In one run of 400 Mbases on two workers, it said 17 s when 57 were left, and then rose to 29 s. The cause was not looked for.
- During growth from one host, `cluster status` ends with "0 of 1 coordinators are ready" under a list of three, and names them by seat numbers.
- `cluster status` marks "old settings" only by comparing nodes, so a change that was installed nowhere is not shown.
- A missing `ca.crt` is reported under the heading "the grid is unavailable". The next line has the cure.
- The dashboard's *list* of jobs still calls a deleted job finalized, since its feed lacks that field.
- A second job may take a name without a warning, after which the name finds neither. Teams that differ only in capitals are two teams.
- `worker set` accepts 64 cores on a PC with three. `lab up` prints no grid key, so practising with `result verify` draws a warning.
