# The allocator took a node past its bound

**What broke.** A node with one copy and a cache of 8 MiB took up to 200 MiB under 32 senders, where 72 are promised. Only some 35 were in use.

**Found by** the check of the promises.

**Causes.** mimalloc keeps freed memory for seconds, and in huge pages. Each thread keeps what others have freed of its memory. And it shifts blocks off their alignment, so each page of 16 KiB took 20: a quarter more than any `cache_mib`.

**Fix.** No huge pages, no such shift (`.cargo/config.toml`, so build from within the repository), and 1 MiB of spare buffers a size instead of 4.
`server::memory` looks ten times a second. Within 32 MiB of the bound, freed memory goes back at once.

| 32 senders of 200 KB, 192 MB in all | MiB after each round | the active's CPU seconds |
|---|---|---|
| one copy, before | 153 to 187 | 1.7 to 2.5 |
| one copy | 45 to 62 | 3.5 to 3.8 |
| six copies, before | 185 to 219 | 1.8 |
| six copies | 108 to 151 | 2.0 |

These are a few runs each, on a busy machine.

**Wrong guesses.** A short delay: with 2 ms it still took 135 MiB. The C library's allocator: 205.

**Cost.** Near its bound a node needs up to twice the CPU time for large mail, in page faults. A node with room pays about a tenth. A large cache without huge pages was not measured.

**Left.** It still creeps up. Between rounds it took 52 MiB after the first, 68 after 20, 73 after 27 and 81 after 60, and some 10 more in their midst. 15 idle seconds gave back only 5.
The disk's threads multiplied meanwhile, but letting each give its memory back when idle did not help: 76 after 38. [The sequel](disk-threads-kept-memory.md) has the causes.
The flush map explains only 2 MiB of it, though at 8 bytes a page it would fill the 64 MiB alone in a database of 128 GiB.

**Tests.** `test_a_node_with_one_copy_gives_freed_memory_back`. `test_a_node_with_one_copy_stays_within_its_cache_and_64_mib` is expected to fail.
