# After `replace-authority`, hosts that were not yet installed passed for hosts that were down

- **Found by** an independent check of the fix of [rotation-finished-too-soon](rotation-finished-too-soon.md).
- **How it showed:** `finish-rotation` finished although two hosts of three were up and lacked the new key. The status said that jobs were paused.
- **Cause:** The client took a refused certificate for no answer.
- **Fix:** Such a host's state is "unknown". `finish-rotation` refuses beside it, and the status says that its folder is to be installed.
- **Test:** `a_rotation_is_not_finished_beside_hosts_that_still_have_the_old_authoritys_certificates`.
- **Cost:** None.
