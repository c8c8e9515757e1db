# A power cut after `install.sh` left a host with empty settings

- **Found by** an independent check with power cuts on ext4.
- **How it showed:** Within about 30 s of an install, a power cut left every file in `/etc/assay` with no bytes, and no node started.
- **Cause:** `install` syncs nothing. The nodes' own syncs committed the new names, but not their contents.
- **Fix:** Each file is written under another name, synced and renamed. The program is synced too.
- **Test:** `no_setting_is_replaced_before_its_successor_is_synced`.
- **Cost:** A dozen syncs for each install.
