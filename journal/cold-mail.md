# Cold mail

**The problem.** All mail lay three times on flash, though most bytes are in large, old messages. [The design](../docs/design/cold-mail.md) has the result.

| option | against it |
|---|---|
| Cold pages leave the page files, and are read from the archive | "Absent" becomes a state of a page, which scrubbing, seeding, joining and reserves must all learn. The archive rewrites and prunes packs. Not built |
| Reed-Solomon stripes among the nodes | A second system of placement, repair and compaction. Not built |
| **Large bodies become objects** | They need their own checking and collection |

## Choices within it

| question | chosen | what lost, and why |
|---|---|---|
| Who fetches? | The node that has the client. A database only names the range | The active, by stopping a job as it does for a page. Each byte would cross the cluster again, and a hung store would tie up the database's room for jobs |
| When may a literal begin? | When its whole range has been fetched and checked | After the first block. An object that is cut short in both holders would then close the connection at each try |
| Where is the hot start? | In the message's tail, packed with others | In a page of its own, which would be mostly empty |
| Are two URLs one store? | A mark is written to the cold store, and must not show in the archive | Comparing URLs misses two mounts of one folder |
| Is an empty store new, or a bare mount point? | The archive has a note that the mark was made. Then only an order marks it again | Marking it at once would fill the node's own disk, and count that as a holder |
| Where are a walk's counts? | In the archive, as a hint | In the database. An idle one would write each day, and a failover would still have to count again |

Freeing names the upload's time as well as the object. Otherwise a task that compared before a mend could free pages whose second copy had not settled.

## Space

`tests/measure-cold-mail Space`, one run: 12,285 messages of `candor-bench`, 956 MB, in 20 rounds, of which the first 18 are cooled.

| | pages | objects in each holder |
|---|--:|--:|
| Nothing cooled | 606.0 MB | |
| 2,712 messages of 769 MB cooled | 125.4 MB | 481 MB |

That is 4.83 times the mail. The threshold was chosen by calculating from the same sizes, which gave 4.2 times for 48 KiB, and 4.5 for 32 KiB.
Near 32 KiB the hot start is half the message, so an object frees little. The design had 64 KiB.

Each of five safeguards was taken out of `cold::task` in turn. The simulation caught four. Nothing caught freeing without confirming the holders, which now has its own test.

## Opening a cold message

`tests/measure-cold-mail Opening`, on a busy machine: about 1,050 whole messages, four readers, and s3s-fs behind a delay of 20 ms. Each open is one GET for each MiB.
The aims were a p99 of 100 ms, and of 250 ms with a holder hung. Waits are in ms, one figure for each run.

| | p50 | p99 | most | p99 in two earlier runs |
|---|--:|--:|--:|--:|
| Both answer | 33, 31 | **76, 73** | 181, 428 | 140, 109 |
| The cold store hangs | 32, 29 | **119, 129** | 272, 535 | 180, 183 |
| The archive hangs | 31, 30 | **73, 96** | 211, 500 | 155, 148 |

In the earlier runs the p50 was 71 ms. s3s-fs held most answers back for a delayed acknowledgement, which added 40 ms even with no delay. The proxy now acknowledges at once.

## Other mail, while cooling at full rate

`tests/measure-cold-mail Cooling`: four clients save 3 KB and read 20 KB. Data and holders are in memory, and other work shares the cores.
A message counts twice against a node's 100 MiB/s: up, and back. So one node cooled 50 MB/s, and three cooled 120 MB/s in all.
The aim was 1.2 times the usual p99. Each cell is the p99 in ms before, during and after.

| databases | threads | saves | reads |
|---|---|---|---|
| 24, on three nodes | [Pools](a-node-on-many-cores.md) | 12.6, **13.6**, 10.5 | 5.9, **7.0**, 6.3 |
| The same again | Pools | 12.9, **15.0**, 12.2 | 7.0, **8.1**, 6.4 |
| One | Pools | 15, **37**, 16 | 8.3, **25**, 9.6 |
| 24, on three nodes | One runtime | 8.9, **25**, 12 | 4.0, **12**, 6.1 |
| One | One runtime | 13, **47**, 17 | 6.8, **28**, 7.2 |
| One, under `perf` | One runtime | 13, **32**, 13 | 6.4, **17**, 7.0 |

Spread over many databases it is about at the aim: 1.1 to 1.3 times. **With the whole rate on one database it is missed**, at up to three times.

**A limit for each database lost.** It was a quarter of the node's rate, and is in the history as "Cool one database at a quarter of its node's rate". Release builds took turns on 32 cores that ran nothing else, three runs each. Each cell is the p99 in ms, before and during.

| databases | cooled, MB/s | saves | reads |
|---|--:|---|---|
| 24, on three nodes | 121 | 4.3, **11.3**; 4.5, **5.8**; 4.4, **5.3** | 2.0, **5.3**; 1.9, **3.1**; 2.0, **2.9** |
| One | 50 | 4.0, **7.1**; 4.7, **7.1**; 4.0, **7.7** | 2.0, **4.5**; 2.2, **4.6**; 1.9, **5.0** |
| One, with the limit | 13 | 4.3, **6.1**; 4.1, **5.9**; 9.2, **17.1** | 2.2, **3.4**; 2.1, **3.1**; 4.9, **10.0** |

The machine's host was busy in the last run. The limit gained a millisecond, made cooling four times as slow, and still missed the aim, so it was taken out.
What stands in the way is the small base. On loopback and in memory 1.2 times leaves under a millisecond, and the control itself rose by up to 1.45 times from before the cooling to after it, in the calm runs.
Cooling adds 1 to 7 ms to the p99, beside a target of 50. Where those milliseconds go was not traced.

## SeaweedFS

Two servers of 4.18, each with its own credentials, by hand. 16 messages of up to 20 MB were cooled. Each holder was emptied in turn, and all mail read back: `candor cold verify` found 16 bad, and mended 16.
Mail also read back with one server hung, and after a restore from the archive alone.
