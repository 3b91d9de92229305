# Packing bodies

**Problem.** The basic mix wrote 160 kB an operation, and filled the disk before the CPUs. Each byte of a body is
sent two or three times, written six times and read back, so a byte saved at the door is saved ten times over.

**Options.** All were built, behind the switch `CANDOR_PACKING` of commit 1a1e020. "Base64" decodes regular lines of
base64 first. Each cell has the ratio, then microseconds to pack (with the check below) and to unpack one message. The
real mail is the ham of the SpamAssassin corpus, which is old and has few attachments; its 250 "hard" messages are
mostly HTML. `cargo run --release -p candor-pack --example measure` gives one cell.

| | our letters, 75 kB | all ham, 5 kB | hard ham, 23 kB |
|---|---|---|---|
| LZ4 | 1.17: 135, 27 | 1.69: 15, 4 | 2.28: 76, 19 |
| zstd -5 | 1.16: 146, 24 | 1.55: 18, 5 | 2.14: 71, 17 |
| zstd -1 | 1.22: 169, 28 | 1.83: 22, 6 | 2.55: 90, 20 |
| zstd 1 | 1.58: 291, 99 | 2.34: 31, 9 | 3.17: 107, 27 |
| base64 | 1.22: 56, 17 | 1.01: 5, 0 | 1.02: 18, 0 |
| base64, LZ4 | 1.49: 164, 44 | 1.70: 23, 5 | 2.31: 85, 18 |
| base64, zstd -1 | 1.57: 197, 45 | 1.84: 26, 6 | 2.57: 105, 18 |
| **base64, zstd 1** | 1.63: 213, 51 | 2.35: 35, 9 | 3.20: 120, 28 |

End to end, in runs of 6 s on a busy machine, so only the bytes are exact. They are the nodes' own, an operation.
Operations per core-second are given for every run, before and after the runtime was changed to work in batches.

| | basic: kB written, read | before | after | drain: kB written | before, after |
|---|---|---|---|---|---|
| none | 161, 98 | 849, 733, 720 | 1,048, 1,029, 884 | 991, 754 | 310, 326 |
| LZ4 | 143, 86 | 713 | | | |
| zstd 1 | 106, 58 | 727 | | | |
| base64 | 136, 79 | 823, 806 | 1,166, 1,093, 854 | 674, 653 | 347, 342 |
| base64, LZ4 | 114, 65 | 932, 731 | 1,017, 1,258, 1,045 | 536, 500 | 344, 407 |
| **base64, zstd 1** | 104, 57 | 984, 828, 797 | 1,040, 1,002, 1,088 | 594, 490 | 281, 366 |

**Chosen.** Base64 with zstd 1. In CPU the last three are within the noise, and about pay for themselves. This one
writes 35% less than none, and real text takes 28% less room than with LZ4. It costs about 85 µs an operation
of the basic mix, against 70 with LZ4 and 25 with base64 alone. If the disk ceases to be the limit, measure again.

- The node with the client's connection packs, in the buffer that gathers the message, and the node with the reader
  unpacks. A database only keeps a list of the blocks' lengths, to find a range.
- The first block is 16 KiB, so that a header is cheap, and the others 32. Blocks of 16 or 63 KiB changed the ratio by
  under 0.5%. A block that does not shrink stays as it came, so no limit on sizes had to move.
- Decoded base64 is compressed too, unless a sample of it looks random.
- Page checksums can't see a mistake of the packer's. So each block is unpacked and compared before it is sent, and
  stays as it came if it differs. That is a quarter of the cost of packing. A block also carries a checksum of its
  original bytes, against a later mistake in unpacking.
- One change lists at most 4,096 blocks, or 128 MiB. What comes after them is not packed.

**Wrong guesses.** LZ4 is not much faster than zstd on short blocks of text, and zstd's negative levels lose more
than they gain. Dot-unstuffing and the MIME scan looked worth tuning, but are about 1% of the profile.

**What failed.** Sending each block as it was unpacked made four writes of one. Giving way to other sessions between
blocks left their memory uncounted, and a crowd of stalled readers took 420 MB instead of 350; it now takes 370.
Tests that wrap the log or fill a cache would have grown weaker unnoticed, so their messages are now noise.
