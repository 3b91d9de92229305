# Storms

One cache fault loses 40,000 pages, and clients ask for that mail at once. Their reads must be quick, other mail must
not notice, and the one healthy copy must keep up its own replication.

    candor-bench storm --variant all|patches|capped|unpaced [--pages N] --csv all.csv
    scripts/plot-storms all.csv patches.csv capped.csv unpaced.csv > journal/storms.svg

The load is an open loop of 150 deliveries and 300 opens a second, over 240 Zipf-skewed users. Node 1 is active for four
databases, and loses writes to their page files. Then 200 connections open lost mail in the same instant, and 200 more
lost messages are opened each second. In `capped` node 3 loses the same mail, and all that node 2 sends to its peers,
its own two databases' log included, goes through one 40 MB/s queue with a 250 ms buffer.

## Figures

The figures below are older than the rules that once [made `capped` miss its limits](bugs/repairs-held-up-other-reads.md). That entry has later ones.

These are p99s in milliseconds, with the quiet phase's in brackets, on 32 cores and one disk. "Ahead of repair" counts only
the affected reads that came before background repair could have reached them. Three runs each on an otherwise idle machine:

|Run|Affected reads|Ahead of repair|Other reads|Deliveries|Worst lag|Repaired in|
|---|---|---|---|---|---|---|
|all|171, 68, 67|198, 79, 92|8 (14), 6 (4), 9 (4)|19 (26), 12 (9), 19 (10)|53, 20, 20|10.7, 13.5, 14.2 s|
|patches|83, 61, 68|108, 73, 97|6 (4), 5 (4), 5 (4)|10 (10), 11 (10), 10 (10)|20, 21, 19|14.2, 13.0, 12.7 s|
|capped|433, 575, 436|895, 947, 857|6 (4), 6 (4), 8 (4)|12 (11), 14 (9), 14 (10)|78, 68, 81|29.8, 27.0, 29.4 s|

One run each on a second machine. The first four are plotted.

|Run|Affected reads|Ahead of repair|Other reads|Deliveries|Worst lag|Repaired in|
|---|---|---|---|---|---|---|
|all|48|61|11 (7)|19 (15)|74|12.2 s|
|patches|67|86|5 (5)|11 (17)|20|13.7 s|
|capped|551|1,199|9 (7)|19 (13)|76|25.6 s|
|**unpaced**|6,277|5,280|12,585 (7)|10,743 (17)|611|a fifth in 60 s|
|all, 397,846 pages (400,000 asked for)|18|95|5 (9)|11 (17)|27|108 s|

Every paced run then met the limits, except that ten times the pages take 108 s and not 60. Under the cap, the source's own two
databases were slower too: deliveries 89 to 110, against about 63 when quiet.

**With the machine overloaded by other work, the limits were missed**, on slightly earlier code. At load averages of 120
and 164, `all` had affected reads of 132 and 327, but other reads of 75 and 316 and deliveries of 182 and 608. The second of
those runs had 5 pages left at 60 s, and one failover whose cause was not found. The sweep now reaches further back, which
may explain the 5 pages. At 74 to 106, the 400,000 pages had affected reads of 2,430 and a lag of 1,304.

![Latency and lag over time](storms.svg)

Under the cap the burst alone is about 18 MB, or half a second of the link, so 100 ms is out of reach there.
Unpaced, a seventh of all operations fail. Its requests can ask for more than the link carries in the 2 s that an answer
is waited for. A refused open names no message, so it counts among the other reads.

## Designs, under the cap

|Design|Load|Affected reads|Slowest other read|Deliveries|
|---|---|---|---|---|
|One window a supplier, readers first|82|790|980|3,857|
|Readers overfill it, short reads go first, log reuse always gets a little (ba33d65)|44|1,950|2,298|33|
|And the log is not held for pages that it may not rebuild (5eae855)|49|768|304|54|

- Putting readers strictly first was wrong. Pages that hold up the log's reuse waited, and deliveries stopped for 4.6 s.
- Giving those pages a sure share was not enough: eight copies' shares then crowded out the readers. With the log
  switched off as a source, holding it gains nothing. With it on, it can rebuild those pages without the network.
- Readers in one queue let a burst of long bodies delay the index page that a whole mailbox needs.

## The log first, or peers first

With all sources, two runs each, alternating. Peers first (baf0e68) repaired everything in 13.4 and 12.3 s, and took 2%
of the pages from the log. The log first took 12.5 s and 14% (31 s and 10% at twice the load average). It is no slower
within this noise, and spares the peers, so it stays.

The guess that the log would take most of a storm was wrong here: a 64 MiB ring holds only the end of the 170 MB that
each database lost, and new mail soon overwrites that.

## The first second

Its p99 was up to half a second, while no I/O took over 20 ms. Timing each wait showed why: background repair had given the page
to the log, in a batch of hundreds of reads in a row, and a page was asked of one supplier at a time. Now a reader's page is
asked of a peer as well. Three runs each, in turn, on one disk. Both sides hand the liar's actives over, and the second also hedges reads.

    TMPDIR=/dev/shm candor-bench mix basic --fault storm --rate 3000 --seconds 15 --data-mib 512 --cache-mib 128
    TMPDIR=/dev/shm candor-bench mix basic --fault storm --rate 500 --seconds 15 --data-mib 256 --cache-mib 4 --disk-ms 10

|p99, ms|Before (61d0f00)|After|`--fault no-storm`|
|---|---|---|---|
|The struck databases, over the storm|26, 41, 48|27, 36, 41||
|Their worst second|163, 184, 230|39, 51, 64||
|Slow disks: their worst second|661, 370, 538|148, 131, 146|57, 70, 59|
|Slow disks: opens in other databases|24, 31, 32|28, 27, 26|23, 22, 22|
|Slow disks: opens of older mail in the struck ones|119, 44, 90|63, 55, 49|29, 33, 33|

The last row misses the goal of 1.25 times. Those opens may need lost index pages, and all sit through a switchover.

It seemed that patches would push clients' pages out of a source's small cache. But with them kept out of it, the struck
databases' p99 on slow disks was 176 to 301 against 108 to 133, in three pairs of runs on a busy machine. Probably they warm the cache of
the copy that takes over. So they are still cached.

## Open

The last tenth of the damage goes several times more slowly than the rest, at about 1,000 pages a second even on an idle
disk. The sweep, which has to find it, is the suspect.
