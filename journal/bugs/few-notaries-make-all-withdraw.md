# A few starved notaries made all the others withdraw

- **Found by** [a try of 20 TB](../runs/twenty-terabytes-unaided.md#the-first-try-the-notaries-withdrew).
- **How it showed:** Within a minute of the upload's start, 274 of 324 notaries had withdrawn "because other notaries cannot connect to it". The upload stood still.
- **Cause:** If only one side can connect to the other, that other gave way, provided that the first had enough notaries to save anything. That is two or three, in a grid of any size.
- **Fix:** A side that is over four times as large goes on, and the few withdraw. Complaints that a notary lags must likewise come from a sixteenth of a large grid, and not from any two. Those had made 17 withdraw.
- **Test:** `many_notaries_do_not_give_way_to_a_few_that_cannot_dial_them`. On 20 real notaries, of which three could not dial out, 17 withdrew before, and those three do now.
- **Cost:** If a firewall lets nobody in to over four fifths of the notaries, the others now withdraw too, and the grid takes no job. Before, those few went on slowly. An independent check found that.
