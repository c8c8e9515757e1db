# Python's `wait` never returned if connecting took over 2 s

- **Found by** an independent check of the clients.
- **How it showed.** With a dead name server, it waited for a job that was finalized.
- **Cause.** It started a new process every 2 s, each from nothing.
- **Fix.** One process waits, and a thread moves the progress bar.
- **Test.** `the_python_package_installs_as_a_wheel_with_the_program_and_every_call_works`
- **Cost.** None.
