# An import ended when its folder gained an object

- **Found by** an independent check of the clients.
- **How it showed:** A new `_SUCCESS` and a notary's restart ended the import. The same command with the printed key was refused.
- **Cause:** Each try at a share listed the folder again, and demanded the same list.
- **Fix:** A try leaves out objects that are newer than all those of the first list, and must still find exactly that list. A later command with the same key has other input, and is rightly refused: the advice now says to leave the key out.
- **Test:** `an_object_that_is_added_to_a_folder_during_its_import_is_no_part_of_it`
- **Cost:** None.
