# Another URL under a used key was given the first one's job

- **Found by** an independent check of the fixes for input.
- **How it showed.** Two files of one size and time, whose URLs differed in `design=`, had one fingerprint.
- **Cause.** The fix for [signed-url-expires](signed-url-expires.md) left out every parameter whose name contained `sig` or `token`.
- **Fix.** Only the whole names of signatures' parameters are left out.
- **Test.** `only_a_signature_is_left_out_of_what_names_a_file`
- **Cost.** An import cannot be resumed under its key with another `token=`.
