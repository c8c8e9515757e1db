# A few hostile accounts made a job six or seven times as slow

**This bug is half open.**

- **Found by** the search for stalls.
- **How it showed:** 3 accounts of 23 took a fifth of the reducers, read nothing and held back their answers. A job of 361 s took up to 2,268.
- **Cause:** more than a sixteenth of the readers make a quorum. So every honest holder looked slow, and its mapper was made again several times over, partly by the attackers.
- **Fix:** once most reducers have received an output, readers that lack many others too, and are receiving nothing, are not believed about it. They run late like any staller. On five seeds the job now takes 1,147 to 1,399 s. Holding back answers alone makes it 1,085.
- **What is left:** the backstop still adds one to four attempts there. Such attackers can still blame a few holders at a time, or all of them if they have half of the reducers. Stalls in each of three stages treble a job whatever is believed,
  since a staller cannot be told from a slow PC. A short search since found a job of 1,714 s. The job ends rightly, and far within [its bound](../../docs/threat-model.md#the-bound-that-always-holds) of 44,646 s.
- **[The rule of progress](../standstills.md) does not mend it,** since the job keeps moving. On the test's three seeds it now takes 905 to 1,242 s, and three or four attempts are still added.
- **[The rules for long tasks](../long-tasks.md) shorten it.** On 41 seeds the job takes 424 to 728 s, and two of them need the backstop. Those two were added to the test.
- **The bound itself** is still months at 20 TB, as the threat model says. Shortening an allowance by the notaries' timings of uplinks would gain a factor of about ten, by arithmetic, and was not tried.
- **Test:** `readers_that_get_nothing_from_anybody_do_not_have_the_honest_holders_blamed`. `three_accounts_in_twenty_three_do_not_need_the_backstop` is expected to fail.
- **Cost:** if many holders together withhold from a stage's last few reducers, they are found only through those reducers' rivals.
