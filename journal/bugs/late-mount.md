# After a disk was mounted late, the status counted the copies that it hid

- **Found by** an independent check of the operator's tools.
- **How it showed:** A host started without its data disk and caught up. The disk was then mounted over its folder. The host had no file of a result, and the status said that every object had all its copies.
- **Cause:** The probe kept its file open, and so went on testing the hidden disk.
- **Fix:** The notary compares the device and inode at its paths four times a second. If another disk has taken the place of its own it exits, and systemd starts it afresh. An independent check found that the first fix compared the folder with a file, which kept a notary from running on an overlay.
- **Test:** `a_notary_stops_when_another_disk_takes_the_place_of_its_own`, `a_notary_whose_folder_and_files_have_different_devices_goes_on`.
- **Cost:** None.
