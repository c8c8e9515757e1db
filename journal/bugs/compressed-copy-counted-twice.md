# A file and its compressed copy were both counted

- **Found by** an independent check of 0.7.0, and then shown by our test.
- **How it showed:** `job submit a.fa a.fa.gz`, as `a.fa*` gives it after `gzip -k`, doubled every count. So did two sources with one each.
- **Cause:** Only sums and datasets looked for such copies. The sources had a second copy of that code, which lacked the rule.
- **Fix:** Files on this machine whose names differ only in folder and compressor are unpacked and compared, before the upload. URLs and sources go by such names and equal numbers of records, with the code that sums use.
- **Test:** `a_file_beside_its_compressed_copy_is_refused`.
- **Cost:** 64 KiB of each such file is read first. URLs of such names with other reads, but exactly as many, need `--allow-repeats`. So do a sheet's URLs that differ only in a compressor's ending, since one sample's job is made before the next is read.
