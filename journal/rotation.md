# Rotating the signing key and the tally secret

- **Problem:** every host holds both secrets, so one retired disk or one break-in meant founding the grid again. Hosts learn a new secret
  minutes apart, and one may come back weeks later with the old.
- **Decision:** two steps, first to learn and then to use. A job's id names its tally secret. Each signing key signs for its successor,
  and trust follows that chain forward only.
- **Result:** jobs and uploads finish across both rotations, beside a notary that missed them, and no seal breaks. Old receipts, pins and
  invitations stay good. After a theft, only users who move their pin are protected.
- **Status:** current.

The options below were weighed on paper. Only the chosen ones were built, and the naive tally rule, as a planted bug.

## The tally secret

A seal compares two sums that different notaries made at different times, perhaps hours apart. Both must use one key. So the question
is not when a notary switches, but who says which secret a *job* has.

| Option | Why not |
|---|---|
| Each notary uses the newest that it knows | Two notaries disagree for as long as the installs take, and the tallies that one has stored are not found by the other. |
| By the time at which the upload opened | A notary with old settings does not know that there is a newer secret, so it would use the wrong one in good faith. |
| Start a new tally round in every running job | The notaries would tally all input again, which is hours for 20 TB. |
| The secret in the ledger | Coordinators must never see it. |
| The secret's number in the ledger's record of the upload | Sound, but the record, the job, the notary's question and its cache would all carry it. |
| **The number in the job's id** | Chosen. Every use of the secret already had the id in hand, so the change is one lookup. |

The price is 8 of an id's 64 random bits, and a limit of 255 rotations. A notary that lacks a job's secret answers that it is unavailable,
which the scheduler and the client already wait out or get around. Old secrets are kept: each job's keys are derived from its id, so an old
secret says nothing about a later job.

No honest worker was ever at risk of conviction here, under any option. A broken seal convicts nobody: a notary runs the task, and only
two signed roots that differ convict. What was at risk was the job.

We planted the first option, expecting every job across a rotation to break. The cluster test's three jobs all finished, since a notary makes the input's tallies again when it
cannot find them, and the test caught the bug only because the notary with old settings did not refuse. The torture found the real damage at its first rotation: a job whose
tables were sealed before the switch and whose shards after it never ended (**finishes**).

## The signing key

The key does two jobs. Receipts last for ever and are checked offline. Tickets and passes last minutes, and are checked by every node.

**Receipts** carry the chain of key changes, so the check stays offline. We first meant the new key to vouch for the old one too, so that any
pin accepts any receipt. But then a stolen key could forge receipts for everybody for ever, and rotation would be a ceremony. A signature has no
date that a thief cannot choose. So a pin accepts its successors only, and whoever pins the new key fetches old receipts again. That is
possible because a coordinator signs a receipt when it is asked, from the ledger. It costs a promise: a receipt's signature can now change, although nothing that it says can.

**Tickets and passes** are why there are two steps. With one, a coordinator that was installed first would sign tickets that most of the fleet refuses,
and a coordinator that finds a ticket it cannot verify ends the worker's session. A third step, to stop accepting the old key, is replaced by a date: the old key
counts only for what expires within a day of the second step. The rule looks at the ticket's expiry and not at a clock, so a laptop that wakes with a month-old ticket is not taken for a forger.

An invitation names the grid's *first* key, whenever it was made. Otherwise a new invitation that met a coordinator with old settings would be told that this is
another grid, and the worker would stop for good.

**A host that missed the rotation** went on signing with the old key. A client took its first answer for final, so a fetch failed if that host answered first: at once for a user who pinned
the new key, and for everybody once the day was over. A client whose receipt or capability is refused now asks another coordinator.

## Tokens

A thief on a coordinator can issue tokens and see everybody else's, and those outlived both rotations. The guide said to revoke them one by one, while the thief's own token could make more.

| Option | Why not |
|---|---|
| Void tokens when the signing key changes | A routine rotation would lock every user out. |
| Give tokens a generation, which a rotation raises | The thief writes to the ledger, and can issue a token of a later generation. |
| Revoke all in one ledger command | It must come after the last host is installed, and nothing would check that it did. |
| **Hash each token together with the root token** | Chosen. It needs no new secret, and a reason to replace the root token is a reason to doubt all that it could have issued. |

## Invitations

We first left invitations alone, since a thief's invitation gives only a worker, which is not trusted anyway. That was wrong. Auditors are drawn by account, so a thousand accounts capture the audits of a stage
with no seal. And the guide's remedy, to revoke them one by one, could not be followed: the list went by name, and a thief can invite to an honest volunteer's account.

| Option | Why not |
|---|---|
| Void them with the root token, as tokens are | Every volunteer would be sent away by a routine rotation. |
| Revoke all since some time | A thief on a coordinator chooses the time that is logged. |
| **Number them in the ledger, and revoke all after a number** | Chosen. The operator decides how far back to go, and after the theft of a mere token the earlier volunteers stay. |

## What is left

The chain has no way to choose between two successors of one key, so a thief can fork it. A root key that stays off the hosts, as in The Update Framework,
would close that: it alone would name successors. It would not stop the thief from signing with the stolen key itself for a user who is offline, which is the larger hole, so we left it.
