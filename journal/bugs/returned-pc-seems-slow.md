# A PC that was back from a night seemed slow

- **Found by** the simulator's test of a night, in which the leader ran a mapper twice more although its holder was back, and copied its input again. The test had been loosened to allow that.
- **How it showed:** On 7 of 24 seeds. About ten seconds after the morning, an honest holder was put on probation, and its splits were copied.
- **Cause:** Readers had dialled the holder in vain while it slept. After a failed dial a reader asks through a notary for a minute, in case a NAT is in the way. The notaries' link was full, so nothing came, and the leader blamed the holder.
- **Fix:** A reader forgets its failed dials when the leader stops listing that holder. An absence explains them better than a NAT does.
- **Test:** `pcs_that_are_back_from_a_night_are_holders_again` allows no such copy again, and now has six seeds. Three of them had one.
- **Cost:** A holder that really cannot be dialled gets one more try after each absence. The change has no test on real processes.
- **A wrong guess:** the reader's back-off, which lasts up to 8 s. Ending it when a holder is listed anew changed nothing.
