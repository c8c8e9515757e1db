# `--relay-only` was dropped when the worker started at login

- **Found by** an independent check of volunteers' PCs.
- **How it showed.** The grid gave the volunteer's address to others after the next login.
- **Cause.** It was a flag of `run` alone, and was not saved.
- **Fix.** It is a remembered setting, which `install` and `set` take too.
- **Test.** `a_volunteers_choice_to_hide_their_address_is_remembered`
- **Cost.** Release 0.3.0 refuses a settings file that has it.
