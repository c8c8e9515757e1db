# Two slow notaries withdrew and returned together, every two seconds

- **Found by** an independent check of [the rule for slow notaries](../slow-notaries.md), before the release.
- **How it showed:** Two of four notaries were held to 0.5 Mbit/s. Each withdrew 32 times in a minute, and meanwhile only two were at work. The job ended.
- **Cause:** A writer judged each peer as if the other were as it had been a moment before. So it complained of both, found that it could spare neither, and took both back.
- **Fix:** It goes through its peers in the order of their keys, and complains only of as many as the grid can spare.
- **Test:** `of_two_laggards_among_four_one_withdraws_and_stays_out`.
- **Cost:** None.
