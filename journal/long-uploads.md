# An upload that outlasts its hosts

- **Problem:** an independent check replaced a dead host during an upload. The client sent every byte, was told "no notary has signed for its part", and then
  discarded all that it had saved, in 3 runs of 3. At 20 TB that is most of a day, and a pipe cannot be read again.
- **Decision:** only a present notary's acknowledgement counts, and any notary renews one without the bytes. The client keeps its list of notaries fresh.
  It discards an upload only for a malformed file.
- **Result:** uploads go on through `replace-host`, and through a move to three other hosts. The list of former notaries is gone.
- **Status:** current.

There were three faults, and the report showed only the first.

## Acknowledgements from a notary that has left

| Option | Buys | Costs |
|---|---|---|
| Go on trusting the keys of former notaries, as was done for drained ones | No new request | A replaced host may have been broken into, and may have taken the last copy with it. A job would be acknowledged without its input. |
| Renew every acknowledgement before every submission | No new kind of refusal | A round trip for each part of every job, and still a race with the operator |
| **Refuse with a cause of its own, and renew those that are outdated** | One rule for replaced and drained hosts. The parts are known to have their copies again. | After a replacement, the client waits for the repair |

The first plan was to renew with the request that asks whether a part is saved. That answers "no" both while a copy is being restored and when none is left, so a client
would wait for ever for a part that is lost. Renewal has its own request, which tells the two apart. A lost part ends the run, and running it again sends only what is missing.

## A list of notaries from the first minute

The client renewed its capability when that expired, and threw away the list of notaries that came with it. Renewing the list after a failure is not enough: by then
the coordinators that the client knows may be retired too. So it asks every 5 s while a transfer lasts, which is less often than `job wait` does. Downloads do the same.

## Discarding was the default

Any error but an outage discarded the upload: a full quota, a revoked token, a file server that hiccuped, a download that broke off in the middle of a record. A retry mends each of those.
Now keeping is the default. The price is that a failed upload holds its owner's quota for a week, so the error says how to give it up.

Measuring a bucket used to open a second upload, only to get a capability. Under a quota of one job, that made an import impossible to resume. It now has a capability of its own.
