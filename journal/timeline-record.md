# A timeline opens with one record

**Problem.** What a new timeline inherits lay outside its database, and three bugs came of that.

- The [floor of UIDVALIDITYs](validity-marks.md) was applied by a write to each account, at its first login or at `confirm-accounts`. That took from 12 to 54 s for 50,000 empty accounts,
  so hours for a fleet, whose logins wait meanwhile. An account that could not be written just then, for a lost page or a full disk, kept its low values for good.
- `user salvage` lists the folders by a query of its own, so it raised nothing, and wrote the low values. We had suspected `user export`, but that test passes on 0.4.0 too.
- The orders that a restore had undone were in etcd, and in a file on the nodes that the copies began on. After a move and a loss of etcd, the node that confirmed had neither.

**Chosen.** From level 6, the first node that needs it has the database log one record: the timeline, its floor, and the undone orders of a restore. The first record stays, so every node shows the same values.
A login, a transfer, an export, a rename and the confirmation all wait for it. It lies in two trees, since either may be made anew after a lost page.

## What a folder below the floor shows

| option | verdict |
|---|---|
| The floor plus the folder's number in its account, as first planned | Folder ids jump by up to 1.4 billion after a migration, so the sum overflows. A dense number would have to be counted on each read |
| Raise each account at its first login, for ever | Ends the long confirmation, but an account on a full disk still cannot be raised |
| Clamp each value as it enters an answer | A receipt has no folder, so a value that a migration kept on the operator's word could not be told from an old one |
| **The floor plus one, set as the folder's record is read** | Built. All later code sees an ordinary renumbered folder. The others were only reasoned about |

So all raised folders of an account share one value. That is harmless until one is renamed to a name that another has had. Transferred folders had that problem already, and the same rule now gives both a fresh value.
`a_name_shows_a_higher_value_whenever_it_has_another_folder` tries random renames and forcings.

An account's first change copies the floor into its listing. The later steps of a long change know no timeline, and a move leaves the record behind, so both read it there.

**A wrong guess.** We first raised the account's count without making its record of past transfers. The gap in the ids then passed for folders that an earlier release had deleted, and a plain RENAME changed its value.

**Cost.** In a database that has ever been forced or restored, each call to a mailbox reads one more listing and the record. That was not timed. Other databases read nothing more.

## The confirmation

It also reads every directory once, if the cluster has had a rename. That read one page of 1,000 accounts at a time, and the command confirmed one database at a time. They now take 64 and 32 databases at once.

Each row is one run of `confirm-accounts --all` after a restore, in a cluster with a migration and a rename. Three nodes ran on one busy machine (load 40 on 32 cores), with the data in `/tmp`. The new build had only optimisation level 1.

| accounts | databases | 0.4.0 | now |
|--:|--:|--:|--:|
| 50,000 | 1 | 11.8 s | 1.07 s |
| 48 | 48 | | 0.22 s |
| 600,000 | 48 | | 1.14 s |

The last row is a fiftieth of the fleet. Fifty times its time is 57 s, if 150 servers do no better than three. That is a calculation: the full size was not run.

## What stays

- A node of 0.4.0 cannot read the record. So level 5 still writes to each account, and the file `undone-orders` still carries the orders from the restore to the first start.
- The cluster's mark is still the source of the floor. It is the one fact that must outlast the log that is given up, so it cannot lie in that log.
- The ancestors of a timeline are not in the record. A failover needs them before any page can be read. [Without their list](bugs/earlier-forcing-outranked-a-later-one.md#a-record-without-a-list), the database now waits for an operator.
- A source's value above 3,221,225,472 is still [not marked](validity-marks.md). For 2³² − 1 no design has a higher value. Below that one could, with a record of each such folder outside its database.
  A source that draws its values at random has one in every fourth folder, so that was not built. A migration now refuses such a value, unless the operator accepts the risk.
