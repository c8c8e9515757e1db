# A small import is not held to its server's checksum (open)

- **Found by:** an independent check of the rules for [mates](../evidence-of-cuts.md) and [shared reads](../shared-reads.md).
- **How it showed:** a mock server stated a SHA-256 only where no range was asked for. A file of under 4 MiB with a flipped bit was counted.
- **Cause:** even a small file is fetched by a range, and the checksum is asked for apart only for larger ones.
- **Fix:** none has been tried. Asking for each small file would double the requests of an import of many.
- **Test:** `small_import_skips_servers_checksum`, which is expected to fail.
