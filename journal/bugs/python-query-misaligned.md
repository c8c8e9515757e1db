# Python's `query` gave counts to the wrong k-mers after an empty entry

- **Found by** an independent check of the clients.
- **How it showed.** Five entries gave four counts.
- **Cause.** The entries were joined with line ends, and split at any white space.
- **Fix.** An entry that is not one word is refused.
- **Test.** `the_python_package_installs_as_a_wheel_with_the_program_and_every_call_works`
- **Cost.** None.
