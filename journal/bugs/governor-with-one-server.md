# A worker kept its owner's line full while two notaries were down

- **Found by** an independent check, which read the change that lets probes [rest](../probe-rounds.md).
- **How it showed:** On the modelled line, with one of three servers answering, a worker kept 82% of the line during its owner's upload, with a queue of 200 ms.
  Before that change it gave way, but stayed at its least rate afterwards, as 0.8.0 does.
- **Cause:** The rate that was sent was measured between different servers' answers. With one server there was none, so every answer passed for the first after a rest.
- **Fix:** It is then measured from that server's previous answer.
- **Test:** `the_owner_gets_the_line_while_only_one_server_answers`.
- **Cost:** None.
