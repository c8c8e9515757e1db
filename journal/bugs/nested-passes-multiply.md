# The passes of successive shuffles multiplied

- **Found by** an independent check of [the rule of progress](../standstills.md). 0.6.0 has it too.
- **How it showed:** In a pipeline of seven shuffles, each 1.3 times the volunteers' disks, the third alone took over 5,000 runs for 16 tasks.
- **Cause:** Each pass runs its mappers again. Those were the reducers of the shuffle before, so all of that one's passes ran again too. The price of a pass counted only its own mappers.
- **Fix:** A shuffle that follows one in passes is not cut for the workers' sake. Notaries run the tasks that do not fit. To price a pass with all that lies before it would still have allowed four times the work for each shuffle.
- **Test:** `the_passes_of_successive_shuffles_do_not_multiply`.
- **Cost:** The notaries' cores and scratch space: they run 66 of that test's 144 tasks. If their disks are full too, later shuffles are still cut, and their passes multiply.
