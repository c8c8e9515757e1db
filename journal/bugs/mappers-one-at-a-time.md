# In a large fleet, mappers ran one at a time

- **Found by** the simulator at full size.
- **How it showed:** mappers waited in the queue beside workers that had a share left.
- **Cause:** placement looked only at the 1,024 least busy workers. Those that have had their share, or whose disks are full, are idle for just that reason, and can fill all those places.
- **Fix:** if none of them is fit, the search begins at the first worker that is.
- **Test:** `a_mapper_finds_the_worker_with_a_share_left_behind_a_thousand_idle_ones_without`.
- **Cost:** while no worker is fit, each try at the head of a queue looks at all that have a free slot.
