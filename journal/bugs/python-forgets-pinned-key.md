# Python's `verify` accepted a stranger's receipt although a key was pinned

- **Found by** an independent check of the clients.
- **How it showed.** It only warned.
- **Cause.** A `Result` did not get the settings of its `Grid`.
- **Fix.** It does.
- **Test.** `the_python_package_installs_as_a_wheel_with_the_program_and_every_call_works`
- **Cost.** None.
