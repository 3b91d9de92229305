# Where speed stands before any tuning

**Problem.** Candor's three copies should cost less than Dovecot's one. To know how far off that is, one
benchmark must treat both alike, and count the work that each puts off.

**Chosen.** `candor-bench mix` speaks only LMTP and IMAP, and checks every answer. Its window runs from idle to
idle, so checkpoints and lagging replicas are paid for. CPU is that of every process that the server's start
command leaves behind. `mixes/mix.rs` says what one operation is.

Single runs of 15 to 30 s with 64 clients, on one 32-core machine. They are a starting point, not a result.

| mix | server | operations per core-second | per second | kB written, read per operation |
|---|---|---|---|---|
| basic | Dovecot, one copy | 553 | 5,127 | 44, 0 |
| basic | Cyrus, one copy | 552 | 5,022 | 37, 0 |
| basic | Cyrus, three | 138 | 2,521 | 100, 0 |
| basic | **Candor**, three | **833** | 6,738 | 171, 127 |
| drain | Dovecot | 188 | 1,447 | 199, 0 |
| drain | **Candor** | **337** | 1,563 | 852, 498 |
| provider | **Candor** | **1,919** | 16,955 | 37, 29 |

The others read from the kernel's cache and never purge, which favours them. Candor's test users share one
password hash, which favours it.

Candor held a 50 ms p99 up to 4,936 operations a second. At 3,000, with one disk dropping 1% of its writes, the
affected databases' p99 was 12 ms, and a killed node's databases were back in 34 ms.

**Leads.**

- Candor writes 7.4 times the bytes delivered, and reads 5.5 times. It fills the disk before the CPUs.
- Above that rate, whole windows had a p99 of 1.3 to 5.7 s, though a 4 s trial held 33 ms. The cause is not known.
- The three nodes took 2.8 GiB, with 768 MiB of cache between them.
