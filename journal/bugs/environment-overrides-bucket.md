# The environment replaced a bucket's endpoint, and added to its keys

- **Found by** an independent check.
- **How it showed:** with `AWS_ENDPOINT_URL_S3` set, a notary started on another server's bucket. `AWS_SESSION_TOKEN` was sent with keys that it did not belong to.
- **Cause:** the settings were laid over all of the environment, and some variables have no setting that clears them.
- **Fix:** a variable is read only if the settings leave out the whole of what it is about: the endpoint, or the keys.
- **Test:** `the_environment_has_no_say_in_a_buckets_endpoint_or_keys_and_a_public_one_looks_for_none`.
- **Cost:** one key in the settings and the other in the environment is refused.
