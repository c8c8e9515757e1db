# A seal with no witness

- **Problem.** [The joint seal](joint-seal.md) reads each reducer's weak k-mers in a *witness*, and throws them away. For diverse reads that is two thirds of what comes back over the operator's link.
- **Idea.** The reducer's worker proves, with the sum-check protocol, that the reads less the shards are further k-mers that each occur once. The proof takes a few kilobytes.
- **Result.** Simulated with a prototype's costs, an ocean study on 1 Gbit/s takes 4.7 hours in place of 6.5. The trusted side's CPU, measured step by step, is 0.8 to 1.1 of the reference's, as with witnesses. At most 1 was asked for.
- **Status.** Not in the product. This entry has the argument. [The trial](runs/seal-without-witness.md) has the measurements, the verdict, and what is left to build.

## Why two earlier prototypes disagreed
Two reviews timed the checker at 0.9 and at 16 ns for each k-mer of the reads. Both were right about what they timed. Run again on one busy machine (Zen 5):

| | ns a k-mer | Multiplications a k-mer | ns for each |
|---|---|---|---|
| Each k-mer from five tables, in scalar code, modulo 2^61 - 1 | 12 to 17 | 4 | 3 to 4, with the making of the k-mer |
| Each k-mer from the one before it, 32 super-k-mers side by side in AVX-512 IFMA, modulo a prime of 50 bits | 0.7 | 1.7 | 0.4 |

So a factor of 2.3 comes from using super-k-mers, and the rest from vectors. **Neither is the cost of a sound seal.** Each has one prime, whose error is far over 2^-64 and whose sums a liar can wrap.
Each has one key, where every reducer needs its own. The quick one also fills a batch for each of 1,764 shapes, which a reducer's 5,000 super-k-mers in a part cannot do. The seal below takes **3.5 ns a k-mer** with AVX-512, and 4.2 without.

## The argument

### Who is trusted
Notaries and coordinators are honest, but may crash, pause, lose their disks or be restored. All workers may collude, and see every message that any of them gets. BLAKE3 is taken to be a pseudorandom function, and free of collisions.
The submitter's reads define the right result, so the submitter is no adversary.

The seal applies only if `min-count` is 2, and the job is sealed jointly, so that each graph task lies within one reducer. It proves what the joint seal does, byte for byte: a reducer's shards and digests. Graph tasks still write witnesses, which stay on their PC, and are the prover's input. How a shard travels does not matter here, so long as the notary checks the very bytes that were committed.

### Items
A **cell** is the range of buckets of one reducer *of the draft*, which is the plan that is fixed when the upload opens. Keys, tallies and proofs are all by cell. The final plan's reducers are unions of whole cells, as the ledger already requires, and mostly each is one cell.

An **item** is one copy of a k-mer, as in today's tally. It is written as `L = 47 + ceil(log2(buckets of the cell))` bits, so `L <= 68`:

| Bits, from the lowest | Field |
|---|---|
| 0 to 39 | Its bases outside the minimizer: `Kmer::rotated_window`. For a given place that is a permutation of the window. Unused bits are 0. |
| 40 to 44 | Its place, from 0 to k - m |
| 45, 46 | Whether its left, and its right, side is foreign, as the scan marks it. That cannot be told from buckets: in a tandem repeat both copies are in the same one. |
| 47 and up | Its bucket, less the cell's first |

Different items have different bits. The shard's decoder yields no place, window or bucket outside these ranges. These are functions from `{0,1}^L` to the integers, and 0 at bits that are no item:

| | Meaning | Who evaluates it |
|---|---|---|
| `f(x)` | The sum of the weights with which the scan of the input yields `x` | Notaries, from parts, at intake |
| `s(x)` | The count of `x` in the shards | The sealing notary, from the shards' verified bytes |
| `u(x)` | 1 if the shards have `x`, else 0 | The same |
| `w = f - s` | What the shards leave out. It may be negative. | Nobody lists it |

`h(x)` is `Kmer::halves`: 1 if bit 45 or 46 is set, and 2 if not. `g(x)` is the graph task that has the bucket of `x`.

### What the notary checks without the proof
These are today's checks, less those of the witness.

1. It reads the shard and the digest of **every** graph task of the reducer, and verifies them against their committed roots.
2. Each shard has only its own task's buckets, and is in canonical form (`check_shard`). So **no item occurs twice, and every count is at least 2.** The sums over the shards come from this same pass, and are used only if it succeeds.
3. Each digest is what its shard gives, byte for byte, apart from the line of the spectrum for count 1. That line is taken from the digest as a claim, `H_g`, which is 0 if the line is absent. The digest is then encoded again with it, and compared, so a line of 0 halves, a second such line and slack bytes are all refused.
4. `N`, the sum of `f`, is below 2^62, and `S`, the sum of `s`, is at most `N`. Both are added up with saturation. `N` is counted at intake, with the tally.
5. The spectrum adds up: the sum of all `H_g` and of `h s` is `M`, the sum of `h f`, over the integers. `M` is counted at intake too. The argument does not need this. But with it true shards imply a true published spectrum, whatever keys have leaked.

If a reducer has several cells, the prover splits each `H_g` among the cells that the task's buckets meet. The shares are unsigned 64-bit numbers, and the notary checks their sum without wrapping. Below, `H_g` is this cell's share. A task with no bucket must claim 0. The seal holds only if the proofs of all its cells do, **also of a cell whose shards are empty.**

### The statement
Over the integers, let

    A   = sum over x of  w(x) * (w(x) - 1 + u(x))
    D_g = (sum over x with g(x) = g of  h(x) * w(x))  -  H_g

**The shards and digests are right exactly if `A = 0` and every `D_g = 0`.** Where `u = 1`, the term of `A` is `w^2`. Where `u = 0`, it is `f (f - 1)`. No term is negative, so `A = 0` means that each is 0. Then each item of the shards has its true count, which is at least 2, and each other
item has a count of 0 or 1. So the shards hold exactly the solid items, and their form makes their bytes unique. `w` is then 1 on the weak items and 0 elsewhere, and `D_g = 0` says that `H_g` is the true line.

**Ranges.** `A <= N^2 + S^2 < 2^125`, since `(f - s)^2 <= f^2 + s^2`. `|D_g| < 2^65`. That holds for any counts that pass check 4.

**The two copies at a bucket's border** are two items, with different buckets, places or sides, and perhaps in different cells. The scan yields both for each occurrence, so both have the k-mer's count in `f`. Each is proven by itself, and they agree because both are true.
Each weighs one half in the spectrum. Its sides are part of the item, so a copy whose side was changed is another item, whose true count is checked like any.

**Slices.** The statement knows no order, so the proof does not see them. They matter only to check 2: a cut bucket's slices must ascend without overlap, which the form check already demands. Without that, an item that is listed twice would have `u = 2`. Its term, `w (w + 1)`, is 0 for a count of 4 that is given as 2 and 2, and even for a count of 3, so **the proof alone would always pass such a lie.** Weak k-mers are never listed, so their slices need no check.

### The field
No single small field will do, since a liar can make `A` a multiple of any prime that it knows. A field of 2^125 is slow in vectors. So there are **four independent runs, each modulo its own secret prime**, drawn uniformly from the 50,697,537 primes between 2^30 and 2^31. They go side by side, in the lanes of a vector.

A cell's **key** is, for each run: the prime `p`, a point `r` of `L` coordinates, each uniform from 2 to `p - 1`, and a weight `y_g` for each graph task, uniform below `p`. Leaving out 0 and 1 lets the tally divide.

The multilinear extension of a function `a` is `a~(r) = sum over x of a(x) * product over i of (r_i if x_i = 1, else 1 - r_i)`, modulo `p`. A part's **tally** for a cell is `f~(r)` of that part in each run, and its shares of `N` and `M`. Tallies add up over parts. Counts, weights and `H_g` have 64 bits, and are reduced modulo `p`, never cut to a lane's width.

### The protocol
Let `c(x) = y_g(x) * h(x) - 1`, for all `x`, items or not, with a weight of 0 for buckets beyond the cell. So `c~(r) = y~(r_47, ...) * (1 + (1 - r_45)(1 - r_46)) - 1`. Let `v = w + u + c`. Then

    sum over x of w(x) v(x)  -  sum over g of y_g H_g   =   A + sum over g of y_g D_g

1. The notary makes checks 1 to 5, takes the shares of `H_g`, and computes `s~(r)` and `u~(r)`. **The statement is now fixed, and no worker has seen anything that depends on the key.**
2. It has the ledger record that the key is spent (below), and waits for that.
3. It sends the primes and the weights. Its claim is `C = sum of y_g H_g`.
4. For `i` from 0 to `L - 1`: the prover sends `q(0)` and `q(2)` for each run, where `q(t)` should be the sum of `w~ v~ (r_0, ..., r_(i-1), t, x)` over all remaining bits `x`. The notary refuses a number that is not below its prime. It sets `q(1) = C - q(0)`, and so has a polynomial of degree 2.
   It sets `C = q(r_i)`, dividing by nothing but 2. **Only then,** with all four runs' numbers in hand, does it send the four `r_i`.
5. It computes `W = f~(r) - s~(r)`, and `c~(r)` from the cell's buckets. It accepts if `C = W * (W + u~(r) + c~(r))` in all four runs.

An honest prover always passes.

### The error
Suppose that one of `A` and the `D_g` is not 0. That number was fixed in step 1, without knowledge of the key. In one run, the notary accepts only if one of these happens:

| Event | Chance at most |
|---|---|
| `p` divides that number. Below 2^125, it has at most four prime factors over 2^30. | 4 / 50,697,537 |
| It does not, but `A + sum of y_g D_g` is 0 modulo `p` | 1 / 2^30 |
| The first claim is false, and a later one true. In some round two different polynomials of degree 2 must then agree at an `r_i` that was unknown when one was sent. | 2 * 68 / (2^30 - 2) |

The sum is under 2^-22.2. The runs' secrets are independent, and whatever the prover has seen in all runs, each run's next secret is still uniform. So the product over the runs of "1 if its claim is true, else the bound for its remaining steps" does not grow in expectation, and the chances multiply.
**A try passes a false statement with a chance under 2^-88.** Three runs would give 2^-66. A job has one try for each cell, so with 8,000 cells the proofs add 2^-75. That is not the job's error: a liar can always choose the AES seal, and each try of that adds 2^-64, as today.

### Keys
**Each secret number has a stream of its own.** It is BLAKE3's output, keyed with the grid's tally secret, over these fields at fixed widths: a label, the job's id, its *proof seed*, the program's digest, the number of cells, the cell,
the role (prime, coordinate, weight or checksum), the run, and the index of the coordinate or the graph task. The number is the stream's first word that suits. So a prime is never "the next one after" something, and no two runs or tasks share a draw.
The AES key and the keys for tallies at rest have other labels. So a key that has been given away tells nothing about any other.

The **proof seed** is 128 random bits, and the ledger's `cold_start_term` when the upload opened. The leader draws the bits, and the `Upload` keeps both. Every `Job` that is made from it copies them. An id alone would not do: it has 48 random bits, and a grid that has forgotten a job
could issue its id again. No client chooses the seed. An upload of an earlier format has none, and so no keys.

Tallies are secret until their key is spent, and are stored encrypted and authenticated, as today's are. The seed is in the name of each, of each group's sums, and of each cache's entry.

**All work with a key that is unspent must take a time that does not depend on it,** since step 1 runs on a worker's bytes, and a shard that is malformed at its end lets it be repeated. So there is no division by a prime, no branch on a residue, and inverses take a fixed ladder.
Only the drawing of a key is exempt. It takes no worker's input, and is done once by each notary. If one prime leaked, the error would be 2^-66, and if two did, 2^-44.

### A key serves one try
Whoever knows the primes, or `r_i` before round `i`, can prove anything. So the ledger keeps two things for a job: the cells that are **spent**, and the tries that are **live**.

1. **A try begins with a ledger entry,** `BeginProof { job, reducer, statement, nonce }`. The *statement* is a hash of what the notary really used: the seed, the plan with its list of parts, the number of cells, the reducer's cells, and the roots of all its graph tasks.
   The entry applies only if the ledger gets the same hash from its own state, the upload is closed, the job is in its first tally round, **the seed's term is still the ledger's `cold_start_term`,** and none of those cells is spent. It then marks them spent, and the try live.
2. **The nonce is 128 random bits that exist only in the memory of one attempt,** drawn after step 1. The notary sends nothing of the key until it hears that the entry is committed *and applied, with that nonce*. So an assignment that is delivered twice, a notary that restarts, and a second notary all have another nonce, and are refused.
   A request that is repeated goes through the log again, and is granted only while its try is live. No replica answers it from its own state.
3. **A try's state is never saved.** The first round consumes the grant, and no round is ever played again, with this prover or another. A repeated message gets the same `r_i`, and is not read.
4. **A try ends in the ledger** with its finding, with its failure, or when the seal is assigned again. **Nothing makes a cell unspent:** no redone task, conviction, pardon, new plan or new leader. The marks are made only after the close, so no record that the close replaces holds any.
5. **A ledger that may have gone back cannot know what was spent.** `ColdStart`, which every new leader puts before all else after [a cold start](cold-starts.md), a whole restore or a forced recovery, moves `cold_start_term`. By rule 1 no upload or job that exists then can ever begin a try.
   **It also ends every live try,** since the end of a snapshot's log may hold a `BeginProof` that the lost history dropped. Any other [recovery](rejoin.md) keeps every committed entry. If the original grid runs on beside a restored copy, only the original can use a key.
6. **A proof has a finding of its own,** which quotes the nonce and the statement, and applies only while that try is live and that statement is the ledger's. An ordinary `Sealed` never stands for a proof, and a failed proof is never sent as a broken seal.

**One assumption is new:** that no trusted process is resumed twice from one image of its *memory*. A notary that was could play one try twice while it is still live, and a majority of coordinators could grant a second. The AES seal needs no such assumption, so the guarantees must state it.

**The price of rule 5:** every restart of a grid of one host is a cold start, and so is that of two coordinators of three. The jobs of that moment read witnesses from then on. New seeds would be sound, but the whole input would have to be tallied again.

A proof that fails, is refused or is broken off convicts nobody and breaks no seal. The notary goes straight on to the witnesses, with the shards that it has, and checks today's seal. The AES tally is still taken at intake, for that and for diagnosis.

### Tallies of an open upload
A part's tally depends on the part and the keys alone, and the keys on nothing that is decided later. `f~(r)` is the sum over the ledger's final list of parts, each as often as it is listed. A tally that is missing is computed again from its part, and is never taken as 0.
No try begins while the upload is open, and a closed upload's list never changes. So nothing is added to `f` after a key is known. Parts that were uploaded and then not listed count for nothing.

### Lying mappers
A false piece makes an honest reducer's shards false, and one mapper feeds every reducer. That cannot make a false result pass, but it could spend every key in vain. So reducers check their pieces first. Only speed rests on this.

- At intake the notary also adds up a **checksum** for each cell: the weight times a keyed 64-bit hash, over its super-k-mers, in 128 bits. Each cell has its own key for that.
- A reducer's worker is given that key, and the checksum that each mapper's split implies, **only once all its pieces are committed and fetched.** Otherwise a liar could collect keys by taking reducers early and dropping them, and one mapper could forge pieces for them all.
  If a piece is replaced after another account has had the key, a notary checks that piece before `BeginProof`.
- The worker adds up each piece before it runs the kernel, and reports those that differ. A report convicts nobody. A notary judges it as in a spot check, by the piece's runs and its exact bytes, and runs the mapper if it fails.
- Only reports that prove false count against an account's cap. After one the reducer runs unchecked, so a wrong checksum stops nothing. No report extends a deadline.

### Other ways to waste keys
These cost time, and never a right answer.

- **A worker breaks its proofs off,** and serves the witnesses. Only the reducer's own worker proves, and it says that it is ready before `BeginProof`. Broken proofs count against its account as delays do, so it soon gets no reducers.
- **It answers each round just in time.** A try has one deadline for all its rounds, within the backstop's for that seal. While it waits it holds no core and no place on the link. The AES seal never waits for a live try.
- **A proof passes, and its finding is lost,** to a dispute, a full store or a new leader. Room is claimed before `BeginProof`, and a try outlives a change of leader. The ledger records that these roots are proven apart from that they are stored, so that a later attempt only fetches and saves them.
  A new tally round clears that record. Witnesses are kept until the shards are stored.

## What two independent checks found
One attacked the mathematics and the encoding, and one the ledger's rules, both on paper. The text above is mended. **The mended text has not been checked again.**

| Find | Did a false result pass? | The answer |
|---|---|---|
| A nonce outlived `ColdStart`. A `BeginProof` that one history had dropped came back with a snapshot's log, after another try had given the key away. | **Yes** | Spent cells and live tries are apart, and a cold start ends the tries (rules 2, 5 and 6). |
| `ColdStart` marked the job's record, which an open upload lacks, and which the close makes afresh. | **Yes** | There is no mark to carry: the seed has the term of the opening (rule 1). |
| `BeginProof` did not name the key that the notary had cached. | With an id that is issued twice | The statement's hash (rule 1), and the seed in every name. |
| A try never ended in the ledger, so a notary's memory image could be resumed at any later time. | Against our assumption | Tries end (rule 4). That narrows the window, and the assumption stays. |
| The derivation did not name the run or the graph task. Streams that restart would share their weights. | If coded so | A stream for each number. |
| Constant time was asked only of the tally, and `H_g + 2 p_1 p_2` passes two runs if those primes leak. | Only with a leak | All keyed work, and check 5. |
| Joint seals, weights, reducing 64 bits, empty cells and tasks with no bucket went unsaid. | If coded so | They are stated. |
| The reason given for slices was wrong, and understated the danger. | No | Corrected. |
| 2^-75 read as the job's error. | No | Corrected. |
| "Foreign" was defined by buckets, and `c` only on items. | No | Corrected. |
| Checksums' keys could be collected, a respelled piece could frame its reporter, and a rejected report had no sequel. | No | "Lying mappers". |
| Breaking off was free, rounds had no deadline, and a finding could be lost. | No | "Other ways to waste keys". |
| Cold starts are common, and each ends the gain. | No | The price is stated, and not removed. |

The statement, the ranges, the encoding and the error held. The first check also tried the statement on all 15,625 small cases, and the items on 5,036 hard k-mers. Both false results came from rollbacks, which suggests where further faults would be.
