# An attack on deletion, rotation and the other operations

- **Problem.** Release 0.2.0 added deletion, rotation, membership changes, mixed versions, prefetching, self-update and two web pages. Only their authors had attacked them.
- **Decision.** An independent check read the changes since `f1e7c51`, and tried what looked weak on real processes.
- **Result.** Four attacks worked, and are mended. None lets workers alone finalize a wrong result or convict an honest worker, and none loses stored data.
- **Status.** Current. It was one short review, mostly by reading. What stays open is in [the threat model](../../docs/threat-model.md#what-is-not-guaranteed).

## What worked

Each test named here failed before its mend.

**A former coordinator's key was enough to pose as the grid.** Old invitations name that key. The threat model said that a thief needs the host's address too.
But a worker also dials through the relay, which admits any key that shows any invitation. A worker believes whoever answers, and hands over its own invitation, with which
the thief can lie under an honest volunteer's account. So `replace-host` and both rotations did not end a break-in. The relay's settings now list the former coordinators, and it refuses them
(`whoever_has_a_former_coordinators_key_and_an_invitation_cannot_be_reached`). The test shows the dial; the rest was read. Having the grid key sign each welcome would not help, since the same thief has the key that old
invitations trust. The list is not in the roster, because only the relay needs it.

**A coordinator with old settings gave new jobs the old tally secret.** Notaries keep every secret, so they sealed those jobs without complaint, and a thief could have forged the seals. One host that was down
during a rotation was enough. A coordinator needs only the secret's number, and every id in the ledger carries one. It now takes the highest that it sees there or in its settings
(`a_coordinator_with_old_settings_does_not_bring_back_an_old_tally_secret`). That leaves the jobs that it opens before any other coordinator has opened one. A ledger command at the end of a rotation would close the gap,
at the price of a new format.

**A deleted job's name passed to somebody else's job.** Two jobs with one name are refused as ambiguous. But a deleted job gave way to any other match. So a hostile submitter could name a job after another's,
wait for the retention period, and have `job fetch NAME` deliver the wrong reads under a genuine receipt. A second `job delete a1` could likewise delete the job whose id begins with `a1`. A deleted job now gives way only to
its own owner's job of the same name (`a_deleted_jobs_name_does_not_pass_to_another_submitters_job_or_to_a_prefix`).

**`sudo assay worker status --dir DIR` ran any program that the folder's owner had put there.** Every worker command hands over to the newest update, whose signature is checked only while it is downloaded.
A script planted as `nobody` ran as root, with updates switched off. Updates must now belong to the user who runs the command, or to root (`a_program_that_another_user_put_in_the_folder_is_not_run`).
The owner of the worker's folder itself is not checked, since a container's volume often has another. Windows has no such check.
Leaving the folder out was a mistake: [a later review](attack.md#updates-membership-and-silent-workers) raced the check, and every folder on the way is now checked.

## What did not work

These were tried on three coordinators, three notaries and six workers, on loopback.

| Attempt | Outcome |
|---|---|
| For 75 s, four clients under a quota shared two keys. They submitted, cancelled, and fetched while deleting. A fifth abandoned their uploads, and one trusted node after another was paused. | Of 727 fetches, 369 verified with the reference's root and 358 were refused. No loss was reported, and nobody was convicted. The quota went back to 0, and only two bystanders' results stayed on the disks. |
| Deleting another submitter's job meanwhile | Refused 125 times of 125. |
| Leaving a one-second retention period in a paused coordinator's socket, and resuming it after the operator had set a long one | Not applied in 9 tries. Unlike a pardon, the command has no guard against being late, so a pause between the token's check and the proposal may still do it. |
| Every route of the API with no token, and every route that changes anything with a reader's and a submitter's | Each got only what it should. |
| Markup, direction overrides, NUL and `--all` as names at sign-up | Refused. |
| Looking for a finalized job's id, name or input in `/v1/public` and `/metrics` | Not there. |
| The worker's page with no token, a foreign `Host` or `Origin`, or `..` in the path | Refused. |

These were only read.

- **Versions.** A full audit draws from all accounts, and one that lacks the program sends the task to a notary. Both kernels take another version for a local fault, which is never signed.
- **Prefetching.** Every byte is checked against its hash, and a ticket names its one part. An audit can be made late without counting as starved, if it waits for side inputs that another attempt
  on the same worker is fetching. That buys the one new draw that the bound already allows.
- **Drains.** Open uploads are surveyed too, and the status is taken twice, after every notary has the new settings.
- **Key chains.** No chain leads backward. The relay's roster must be signed, and newer.
- **Cancelled seals** end in a local fault, and never in a verdict. **Repeated writes** are hashed from the kernel's own bytes.
- **Self-update.** One signature covers the version, the platform and the bytes.

Three smaller weaknesses were read, not tried, and went into the threat model: a retired notary's slips, a side input that is declared and never sent, and an invitation to an account whose name a stranger took first.

## What was not looked at

The rejoin gate and the changes of voters were read once, and not attacked beyond their model checker. ACME was read, and not run. Not examined at all: the migrations of the store and the ledger, stores in buckets,
the pages' scripts beyond a search for markup, starting at login, the data cap, the release script, Windows, and floods. No stall was mounted.
