# What an import believes

## The problem

Release 0.5.0 rewrote the import to take every legal form of a reply. It thereby also took replies that are legal and false. An independent check had jobs finalized without a file that an archive
sent empty, without an object that was listed as empty, without the end of a long stream, and with the old reads of a replaced file.

## The rule

A status of 200 proves nothing. **A file is whole only if a reply with its bytes shows where it ends. It is the same as before only if its server names a version.**

| What is said | What must confirm it |
|---|---|
| A size, in a listing or an answer to `HEAD` | Each reply to a range states that size, or a whole reply ends there. |
| A size of zero, by a bucket | The object's own reply, with a tag and no bytes. |
| A size of zero, by an archive | Nothing can: it is refused. |
| No size | The reply marks its own end. |
| No version | Two equal replies, and only for this try: no record is kept, no key finds its job, and no upload is discarded. |

## The refusals of 0.4.0

We read that release's import beside this one.

| 0.4.0 refused | 0.5.0 | Now | Test |
|---|---|---|---|
| An archive's empty file | Left out | Refused | `a_file_that_an_archive_calls_empty_is_refused` |
| A file with no length | Read | Read if its end is marked | `a_file_whose_cut_would_not_show_is_refused` |
| A file with no version | Read, and remembered | Read, and never remembered | `nothing_that_was_read_of_a_file_without_a_version_is_taken_to_be_current` |
| An object with no version | Read | Refused | `a_gateways_page_is_no_object` |
| A body of another length | Cut, if streamed | Refused | `a_file_must_end_where_it_was_said_to` |
| A range without the whole's size | Believed | The whole file is read | The same |
| Another range than was asked for | Used where it belongs | Likewise | `every_legal_form_of_a_reply_gives_the_same_result` |
| Too many files or too long names, in a task | Checked only in a listing | Refused | `a_request_is_refused_before_it_takes_many_times_its_size` |
| A client that reads its reply slowly | Holds its own lane | Likewise | `two_slow_imports_do_not_keep_a_third_waiting` |

Its other refusals were kept: sites and redirects off the list, changed and forbidden files, odd keys, cut listings, and parts that are too large or too many.

## Options that we weighed, and did not build

- **Refuse files without a length or a version, as 0.4.0 did.** It is the simplest, but download scripts and servers that compress as they send are sound, and can be read rightly.
- **Make a version by hashing such a file in the listing.** A repeated command would then find its job. But the listing runs on one notary with no progress, and one failure would begin all its downloads again.
- **Take a reply with no end mark if it is compressed.** A cut between two members would still pass, and it would be a second rule.
- **Refuse `text/html`.** Download scripts send it by default, and a pipeline may well read pages.

## What is left

An archive that answers every request for a file with the same page and the status 200, from the listing on, has replaced that file as far as anybody can tell. Reads are then refused as malformed,
but a pipeline that takes any lines or bytes reads the page. The receipt has its size and checksum. The same holds for a proxy that cuts a reply with no length, and marks the cut as its end.

An import that is resumed after an upgrade fetches its files again, though it stores no part twice. A task's name includes the release, since releases may cut a file differently.
We keep that cost: a record of 0.5.0 may be of a file that was cut short or left out.

## A wrong guess

The rewrite took the refusal of empty files for a guard against `HEAD` alone, and replaced it with a `GET`. Archives in trouble send empty bodies too.
