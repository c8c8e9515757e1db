# One token bucket, and one fair queue

- **Problem.** Four limits on a rate each had their own arithmetic, and a reader had to check each for the same mistakes.
- **Decision.** All four use one [`TokenBucket`](../crates/infra/limits/src/token_bucket.rs). The order in which a holder serves its readers stays a separate, pure
  [`FairQueue`](../crates/core/fetch/src/queue.rs), because the simulator runs it too.
- **Result.** Every limiter's tests pass with the figures that they had before. There are no fewer lines: the gain is one idea in place of four.
- **Status.** Current.

| Limit | Was | A token is | Over the limit |
|---|---|---|---|
| Bytes on a link ([`RateLimiter`](../crates/infra/limits/src/rate.rs)) | A time until which the link was paid for | A second of the link | The stream waits. |
| Requests for pieces, under a download limit | Another such time | A second of the link | The request waits. |
| A worker's messages to a coordinator | A bucket of its own | A message | The session is read more slowly. |
| HTTP requests and TLS handshakes from strangers | A count in a fixed window of one second | A request | It is held for a second, and not admitted. |

Only the last behaves differently. An address regains its allowance steadily, and not all at once at the next second.

A piece that leaves a worker now meets two things. The rate limiter says *when* the next quantum of bytes may go, and the fair queue says *whose* it is.
[`links/uplink`](../crates/nodes/runner/src/links/uplink.rs) joins them. The `TrafficMeter` in `net` decides nothing: it only counts the overhead for which
the limiter [charges](volunteer.md#rates).

## What was not merged

These were judged on paper, and not built.

| Option | Why not |
|---|---|
| Put the fair queue inside the rate limiter | The limiter needs a clock, and the queue must have none. Most of the limiter's users have no jobs or priorities. |
| Use the `governor` crate | Our buckets must go into debt, take a bonus above their capacity, and give up their idle time to pay for overhead. |
| Use the bucket for the limits on sign-up | Those bound how many requests are pending, which is not a rate. They are also part of the ledger, which cannot read a clock. |
