# A dataset that 0.5.0 kept still has the comments of its FASTA as bases

- **Found by** an independent check of the clients in 0.6.0.
- **How it showed:** After the upgrade, a count of the dataset gave the old root, and a count of its file [the right one](fasta-comments-read-as-bases.md).
- **Cause:** A dataset for k-mers holds packed bases, as they were read then.
- **Fix:** None is possible. The packed letters of a comment are those of a read, and the text is gone, so such a dataset has the same bytes as a sound one of another file. Refusing all datasets of 0.5.0 would put sound data out of reach. The changelog says to count such files again from the files.
- **Test:** None.
- **Cost:** None.
