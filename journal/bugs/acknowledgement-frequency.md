# Could a hostile peer crash a worker through QUIC's request for fewer acknowledgements?

**No way was found, so this is not counted as a bug.** It rests on reading quinn-proto 0.11.19, and no hostile peer was built.

- **Found by** reading: that request [crashed an earlier QUIC library](../fetching.md), and quinn too writes the frame without checking for room.
- **Why there is room:** The frame takes under 30 bytes, and goes into the first 1-RTT packet of a batch, behind at most one acknowledgement. That has at most 64 ranges, and so under 900 bytes of the packet's 1,200.
  A packet has less room only behind one of the handshake. But only the end that listens sends the request, and it acknowledges no 1-RTT packet before it has dropped the handshake's keys.
  Until then the frame is nearly alone, in the 60 bytes or more that quinn leaves.
- **The peer's own numbers:** Its least delay is applied with `min` and `max`, which cannot panic as `clamp` does. The longest delay that it can ask of us, 2^62 microseconds, still fits in an `Instant`.
- **Since connections are [used both ways](../kept-connections.md),** the end that dials sends the request too, and may do so behind a packet of the handshake. quinn 0.11.19 leaves out an acknowledgement that does not fit, so at worst
  the frame makes one datagram to that same peer 30 bytes too long. The buffer grows, and only a debug build asserts on its length.
- **When to look again:** If 0-RTT is allowed, or if quinn writes into a buffer of fixed size.
