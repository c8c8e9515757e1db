# A worker could not use a proxy whose password had `@`, `#` or `/`

- **Found by** an independent check.
- **How it showed.** It never joined, and could log the password's first part as the proxy's port. `DOMAIN\name` was dropped in silence.
- **Cause.** The variable went to a parser of URLs as it was typed.
- **Fix.** The name and password end at the last `@`, and are escaped first. A variable that still cannot be read is named.
- **Test.** `a_password_may_have_any_sign`
- **Cost.** None.
