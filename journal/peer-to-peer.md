# Plain QUIC between workers, with an introducer

- **Problem.** iroh's cost follows pairs and time, and not bytes. It punches holes on every connection, answers each probe with 1,200 bytes, and starts on a relay. A pair of workers
  cost 17 to 58 kB, and a wide shuffle has millions of pairs ([terabytes](terabytes.md), [homes](homes.md)).
- **Decision.** Workers use quinn. They meet through a stateless *introducer* inside each notary, and learn their kind of NAT from it. Nothing is relayed.
- **Result.** A pair that moves 30 kB costs 6.8 kB more, for both ends together and with all headers. A connection that waits costs about 10 bytes a second. One service is gone.
- **Status.** Current. It replaces [the relay](nat.md). It has met only Linux's NATs, and no real router.
