# A reply that was cut twice at one place passed as whole

- **Found by** an independent check of the clients and connectors.
- **How it showed:** A server sent no length, and ended its reply by closing the connection. Two replies that broke at the same byte made a shorter file.
- **Cause:** Two equal replies were taken for proof. But a limit in a proxy or a script cuts every reply alike.
- **Fix:** A file with neither a length nor a mark at its end is refused. No number of requests can tell it from a cut one.
- **Test:** `a_file_whose_cut_would_not_show_is_refused`
- **Cost:** Such a file must be downloaded and checked by its user, as in 0.4.0.
