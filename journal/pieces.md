# Pieces that need not fit in memory

- **Problem.** A kernel may see only verified bytes, whether they come from the network or from the worker's own disk. Neither one piece nor a reducer's 2,000
  can be assumed to fit in memory.
- **Decision.** Name each piece by its BLAKE3 hash, keep its Merkle tree in memory, and check each chunk of 16 KiB on every read. Hash an output before it is
  written, so that a bad disk cannot make its owner sign a wrong root.
- **Result.** The tree takes 0.6% of a piece's size, and hashing was 1.7% of the nodes' CPU.
- **Status.** Current. [fetching.md](fetching.md) says whom a reader asks for a piece.

A kernel may see only verified bytes, from the network or from our own disk, and neither one piece nor a reducer's
2,000 may be assumed to fit in memory.

**The tree.** A piece is named by its plain BLAKE3 hash, and bao-tree gives the tree over it in 16 KiB chunks. We keep
that tree in memory (0.6% of the piece) and check each chunk against it on every read from disk. A piece in memory is
checked once. The library's decoders pull from a reader and return a new buffer for each chunk; we wanted many pieces on
one stream, received straight into their final place. So the library builds the tree and gives the order of its nodes,
and a short push decoder of ours checks them. A test compares our wire bytes with the library's own encoder.

**Descriptors.** A reader opens its file for each 64 KiB and closes it again. That avoids a cache of descriptors, and
any limit on how many pieces a merge may have open.

**Writing thousands of pieces at once.** The sink has a buffer for each piece, and empties all into one scratch file when
they pass an eighth of the task's memory. At the end it copies them into order. Leaving the pieces scattered would save
that copy, but needs a partial chunk in memory for each piece (1 GB at the widest shuffle) and an index on disk.

**A bad disk must not convict its owner.** Three ways in which it could have:

- Hashing spilled output when it is read back would sign whatever the disk returned. It is hashed before it is written.
- A remembered output is answered with again after a restart, so a flipped bit in its stored table would be signed.
  Labels have a checksum.
- A kernel might report a read error as malformed input, and a rejection is signed. Before signing one, the runner reads
  every input through again. The tests' kernel makes this mistake on purpose.

**Small outputs** (to 256 KiB) are appended to one file for their job: an open, a seek, a write and a close. Nothing is
synced, since anything lost can be recomputed.

## What it costs

A profile of the nodes in `lab bench local` (450 Mbases, on a very busy machine, so only shares mean anything): kernels
and seals 57%, the operating system 23%, QUIC and its ciphers 7%, copying and allocation 6%, BLAKE3 1.7%, the runner's own
code under 0.5%. Hashing everything at each hop is not worth economising on.

## Do the tests guard it?

Each of these checks was removed in turn, and a test failed every time: the ticket's signer; its bearer; the pieces that it
allows; input parts for the first stage only; whole tables for copiers only; chunks in transit; chunks from disk; the
reread before a rejection; the sink's refusal overriding the kernel's result; a copy never counting as a run; the label's
checksum; repeating reports after a failover.
