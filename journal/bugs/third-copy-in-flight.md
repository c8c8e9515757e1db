# "Every object has all its copies" was said while third copies were still on their way

- **Found by** an independent check of the store.
- **How it showed:** Beside one slow disk, the status said so for 9 s while that notary lacked most of a result.
- **Cause:** A save returns after two copies, and the third counted as missing only once it had failed.
- **Fix:** The writer keeps count of such copies (`store/trailing`). Asked for its health, it waits up to half a second for those that are under way, and confirms nothing if one is still out.
- **Test:** `a_third_copy_that_is_still_on_its_way_is_not_counted`.
- **Cost:** `cluster status` can take half a second longer, and says "Take no disk away" while a slow notary lags.
