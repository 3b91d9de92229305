# The map as runs, with sums for each chunk

**The problem.** The map took 12 bytes a page: 7 GB on a full server, which has 8 in all. Comparing a seed, starting a verification and the scrubber's check
each walked all of it in one call, under the copy's lock. One bad page had every copy on the disk reread its whole saved map.

| option for memory | verdict |
|---|---|
| Shorter fingerprints, or hashed positions | Weakens a check. Not built |
| Page the map in from disk | A check would cost I/O, from the disk that it polices. Not built |
| Positions of 6 bytes | 10 bytes a page. It is the worst case of the next |
| **Runs of pages that share a position, each in as few bytes as the chunk's newest needs** | Chosen. The files do not change |

Each chunk of 2,048 pages also has its newest position, and sums of its positions and fingerprints. Searches for recent pages and comparisons of maps pass over whole chunks.
The check for damage in memory goes along with the scrubber or the verification, and now covers the fingerprints too. A sweep reads only the part of a saved map that is new
since the start or the last check, if the map is over 1 MiB. Damage to its older part waits for the scrubber.

**Numbers.** `cargo bench -p candor-store --bench thin_node`: the stores of 48 copies of 200 GB after 2 TiB of log, with no mail, replication or network. One run each, on 32 shared cores at a load of about 50.

| | before | after | after, if no two pages share a version |
|---|--:|--:|--:|
| maps (runs) | 7,035 MB | 3,173 MB | 6,264 MB |
| peak memory through a storm of 40,000 pages (runs) | 7.9 GB | 4.0 GB | 7.1 GB |
| start, on 8 threads (runs) | 5.1 s | 7.1 s | 15.9 s |
| maps reread at a fault (the new part only) | 3,295 MB | 0 | 0 |
| comparing a seed with an equal map (sums) | 348 ms | 1.0 ms | 0.7 ms |
| seeding an empty copy (sums) | 280 ms | 1.1 ms | 1.4 ms |
| starting to verify (the check in steps) | 245 ms | 0.01 ms | 0.01 ms |

The first two columns have five pages to a version, as a message of 75 KB has.

**The price** is the start: each run is spliced in by the general code. Building a chunk in one go would win that back, and was not tried. A seed whose every chunk differs
is still compared page by page in one call. That is on a passive, and was not timed.

**The fixture.** A first idea kept each page's header on disk, and filled the database by real transactions: 4 minutes and 3 GB a copy. Making the map as a restore does, and making pages up
as they are read, takes 70 MB. No mail is in those pages, so it cannot carry clients.
