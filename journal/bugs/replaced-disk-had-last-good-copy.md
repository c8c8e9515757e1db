# Replacing a disk loses a file whose other copies have rotted unnoticed, though each chunk is still good on one of them (open)

- **Found by:** an independent check of 0.9.0's known issues.
- **How it showed:** One bit rotted on each of two disks, in different chunks. The status said "all its copies", the third disk was replaced, and the data was lost.
- **Cause:** A copy counts until its weekly reading, and repair takes only whole copies.
- **Fix:** none has been tried yet. This is the proposal. Repair by merging damaged copies, checked against the hash. Rot that nobody has read cannot be known.
- **Test:** `replaced_disk_had_last_good_copy`, which is expected to fail.
