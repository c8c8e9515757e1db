# A whole restore took the name of the incarnation in use

- **Found by** an independent check of suspected losses.
- **How it showed:** The operator repeated an earlier `restore --whole-grid --incarnation NAME`, and overlooked a host. The restored hosts caught up from it, and erased the result for which they had been restored.
- **Cause:** The name was compared only with the backup's, and not at all without a file.
- **Fix:** The host's own name is refused once a node has started under it. A restore leaves the file `NOT-STARTED`, which the first start deletes, so that it can be repeated until then.
  The notary's probe file would have shown a start too, but a cold backup contains it.
- **Test:** `a_whole_restore_can_be_repeated_under_its_name_only_until_a_node_has_started`.
- **Cost:** A restore that is found wrong after a start needs a new name. A host with an empty disk still cannot know that a name was used.
