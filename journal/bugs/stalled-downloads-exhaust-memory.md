# Downloads that were never read took a notary past its 2 GB

- **Found by** an independent check of the store.
- **How it showed.** One client with a token that may only read opened 760 downloads and read none. The notary kept 2,250 MiB.
- **Cause.** Each download held 3 MB, with no bound on their sum and no deadline.
- **Fix.** A download needs one of 256 slots, and a token gets another only while it has fewer than are free. A capability to download now names its token. A download that takes nothing for two minutes is cut: a socket with a large buffer takes nothing for 30 s even from an honest slow reader.
- **Test.** `downloads_that_are_never_read_are_bounded_leave_room_for_other_tokens_and_are_cut`; `a_slow_reader_gets_its_whole_download`
- **Cost.** One more copy in memory of each byte that is downloaded. A token's 129th download from one notary waits, for up to two minutes.
