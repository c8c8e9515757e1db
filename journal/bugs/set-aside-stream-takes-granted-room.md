# A download that an import set aside took room that was granted to others

- **Found by** an independent reading of 0.6.0.
- **How it showed:** By the code: where a server allows one connection, the rest of a reply went into a temporary file, up to half of the free disk.
- **Cause:** No quota or grant counted that file, and it did not give way.
- **Fix:** It goes into the imports' spool, which the store takes back when it needs the room. The task is then tried again. Charging it to the submitter was weighed, but its size is not known in advance.
- **Test:** `a_reply_that_is_set_aside_comes_back_whole_unless_the_store_needs_its_room`.
- **Cost:** Its blocks are hashed, and one of 8 MiB is in memory.
