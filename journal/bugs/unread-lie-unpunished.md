# A liar whose answer came too late was not convicted

**This breaks no promise,** and is among [the threat model's limits](../../docs/threat-model.md#hostile-workers).

- **Found by** a real run of a terabyte, in which 13 of 14 liars were convicted. That run's cause was never confirmed.
- **Cause,** by reading: a signed answer is dropped unread if its attempt has ended, because another run won or an input was replaced. A false output that does get into the ledger, and whose inputs stay, is sealed, or made again by another worker, and either convicts.
- **Why it stays:** such a lie is never announced or read, so it costs the job no more than a stall does. A worker that only stalls is not convicted either. Taking answers for ended attempts as evidence would catch only a liar who chooses to send one.
