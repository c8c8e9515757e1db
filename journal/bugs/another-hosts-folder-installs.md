# `install.sh` took another host's folder

- **Found by** an independent check of the operator's tools in 0.7.0.
- **How it showed:** Two machines then ran under one node's keys. No loss was seen.
- **Cause:** Only the revisions of the old and the new settings were compared.
- **Fix:** A folder is refused if it would replace the key of a node that it still lists.
- **Test:** `a_host_takes_its_replacements_folder_and_no_other_hosts`.
- **Cost:** A new host that was cloned from another needs `--force`. A machine with no settings still takes any folder, as a reinstalled host must.
