# On a host with containers, a backup of the bucket was restored as root's files

- **Found by** an independent check of the operator's tools.
- **How it showed:** The restored notary could not read `incoming`, and did not start until its operator had run `chown`.
- **Cause:** The bucket's objects had the owner's name, `assay`, but root's number, which `tar` uses where there is no such user.
- **Fix:** They get the numbers of the notary's folder.
- **Test:** `a_backup_gives_the_buckets_objects_to_the_owner_of_the_notarys_folder`.
- **Cost:** None.
