# The notary

- **Problem.** Tallies must outlive the notary that made them, yet a few leaked ones are enough to forge a table. And if a notary shares its link evenly, all
  mappers get their input at the same late moment.
- **Decision.** Keep tallies encrypted in the store, and make them again from the input whenever they are not found. Send the most urgent part first.
- **Result.** Two jobs each lost a notary with its disk, and gave the right root. The trusted nodes then used 0.47 of the CPU of the k-mer counter KMC, against
  a target of 0.25.
- **Status.** Partly replaced. The encrypted tallies are current. [fetching.md](fetching.md) replaces the queue for parts, and notaries [no longer keep
  witnesses](copies.md). Saved tallies proved [unsafe below an audited stage](runs/attack.md#the-k-mer-formats-and-users-seals), and are not used there.

## Tallies at rest

A few leaked tallies are enough to forge a table, and they must outlive the notary that made them, so they go in
the store encrypted (XChaCha20-Poly1305). Job, round and subject all go into the key. So do the program and the
stage's width for a part's tallies: if a job is submitted with another pipeline than its draft, the stored tallies
are simply not found, and are made again from the parts. That one path also covers lost tallies and a new round.

What a table implies is saved under its task, and not under its root. It is saved only once the seal holds, and
only one output can pass a seal. A consumer whose producer has no such tallies gets no finding at all.

We made eight faults at once, and saw the test for each fail: tallies not compared, tallies stored in clear, the
round left out of the key, a pass believed whoever signed it, a part's hash not checked, a listing published with
an output missing, and no bound on a deposit's size or on the deposits of one ticket.

## Serving parts in order

If a notary's link is shared evenly, all mappers finish downloading together, and their uplinks idle until then.
The obvious remedy is to serve a few at a time. But then slow readers hold the places while the link stands empty,
and those who wait hear nothing and take the notary for dead. Instead the most urgent part gets the link one
quantum at a time, never while it waits for its reader, and the rest get 512 bytes a second.

In a test in virtual time, six parts of one second each finish at 2, 2, 4, 4, 6 and 6 s behind a stalled reader,
where even sharing would give 6 for all. The gain on a whole job has not been measured. It applies only when
`link_mbit` is set, since otherwise the queue is in the network, where we cannot order it. A place is for one part,
so that nobody can keep the link by asking for many; a mapper with many parts therefore gains little.

## Where the CPU goes

One run of `lab bench local`, on a machine at a load of 80: notaries 9.7 CPU-seconds, coordinators 1.5, KMC 24.1.
That is 0.47 of KMC, against a target of 0.25. `perf` on three notaries, for a job of the same size:

| | Share |
|---|---|
| Tallies and form checks, with the small functions not sorted elsewhere | 52% |
| The operating system: switching threads, UDP, files, page faults | 21% |
| QUIC and its cipher | 10% |
| Copying and clearing memory | 8% |
| BLAKE3 | 3% |

The notaries sent workers 227 MB, which is the input twice, since each mapper is audited. They received 92 MB, and
copied 133 MB to each other twice. So copies between notaries are nearly half of the bytes. They went over QUIC then, and
[now go over TCP](trusted-cpu.md).

## Losing a notary

We killed one of three notaries and deleted its disk, about 1.5 s and 5 s into a 450 Mbase job. Both jobs finalized
with the root of an undisturbed run, in 22.5 and 13.3 s against 10.3, on a busy machine. Restarted empty, the
notary had all 27 result objects back, and nothing else, when we looked 22 s later.

## Known costs

A notary shelves the whole of each table that it has sealed, though graph tasks read only the solid k-mers. That
lets a table be copied, or sealed again in a new round, after its producer has gone. At full size it is terabytes
of disk, until the job ends.

The witness is about three fifths of it, and a job in which nothing goes wrong never reads it again. It is needed only to seal
the table a second time: in a new round, or when a new leader has not heard of the first. Dropping it would save about 1% of a
notary's CPU. But a notary would then hold part of an output, which the scheduler has no word for, so it is kept.
