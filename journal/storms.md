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

These are p99s in milliseconds, with the quiet phase's in brackets. **The 32-core machine and its disk were busy with
other work**, hence the load averages. That raises the quiet figures, and with them the limits.

|Run|Load|Affected reads|Other reads|Deliveries|Worst lag|Repaired in|Limits|
|---|---|---|---|---|---|---|---|
|all|45|51|10 (10)|20 (31)|30|12.5 s|met|
|all|120|132|75 (16)|182 (59)|238|31 s|missed|
|all (plotted)|164|327|316 (129)|608 (755)|927|5 pages left at 60 s|missed|
|patches|120|108|28 (27)|73 (113)|87|11.9 s|met|
|capped|69|822|14 (16)|22 (62)|115|26 s|met|
|unpaced|110|9,854|11,557 (7)|10,509 (17)|601|under a third in 60 s|missed|
|all, 400,000 pages|74 to 106|2,430|697 (91)|1,141 (155)|1,304|132 s|missed|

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

## Open

The last tenth of the damage goes several times more slowly than the rest, at about 1,000 pages a second even on an idle
disk. The sweep, which has to find it, is the suspect.
