# A presigned URL of a damaged object kept its import waiting for ever

- **Found by** an independent check of the connectors, on SeaweedFS.
- **How it showed:** Every reply broke off at a zeroed block. After 420 s, `submit` still waited. By `s3://`, the same object stopped the import.
- **Cause:** A failed try counts only if the server is up, and only `HEAD` was asked to show that. A store refuses it for a URL that is signed for `GET`.
- **Fix:** A reply with the file's first byte shows it too.
- **Test:** `a_server_that_refuses_head_and_sends_a_files_start_is_not_taken_to_be_down`
- **Cost:** One request for each failed try. A server that refuses `HEAD`, and fails even the first byte, still counts as down.
