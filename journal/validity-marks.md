# Marks that keep UIDVALIDITYs rising

**Problem.** A new timeline adds at least 524,288 to each stored value. That covers the folders that a given-up timeline made, but no *jump*: a migration brings its source's value,
a name with a low migrated value goes on at the account's count, a rename goes above the name's last holder, and an added database counts on from its sources. If a forcing or a restore undid the jump, the value fell.

| Option | Verdict |
|---|---|
| A mark for each address | Millions of keys, since a site migrates all its accounts |
| One mark, and every account is shifted up to it | An account that has a high value already wraps around |
| A higher epoch for the new timeline | The epochs that are left add only 212 million |
| **One mark, and each folder below it gets a fresh value** | Built. All values change with the timeline anyway, so no app downloads more |

The others were only reasoned about.

**The mark** is in the membership, so in etcd and on every node, and in the archive under `saw/validities/`. It is raised before each jump, in steps of 2²⁰.
A migration also waits until the archive has it. For the other jumps the next upload takes it along. `upgrade finish` reads every account's count once, for the jumps of earlier releases.

**The floor** is the mark plus what the new timeline adds. A forcing first copies the mark to a second field, and only that one makes floors. Otherwise a later migration would renumber accounts that apps had seen since.

**Raising,** at level 5. Level 6 [applies the floor when reading](timeline-record.md) instead. Until `confirm-accounts`, a login, transfer or rename first raises its account. That command then raises the rest, and a growth waits for it. So nothing new is stored in a database, and it works after a restore to any level.
It can be repeated: a folder is either above the floor, or shows its source's value, which only a migration in this timeline gives it.

**Cost.** In a cluster with a mark, each login before the confirmation takes a read of etcd and a commit, and the confirmation takes one or two commits for each account. An account that was never used gets a page.
The first migration, and any with a higher value, needs etcd. Each node's first needs the archive. None of this was timed.

**Limits.**

- The mark stops at 3 × 2³⁰, as every count does. A bound of 4,278,190,079 was built, tried on one database, and not kept.
  Sources with 3.3 and 4.0 billion then rose through three forcings. One with 4.2 billion still fell, since a timeline adds 244 million.
  But the mark raises every account. With 4.0 billion, the floor after a forcing, a growth's mark and a second forcing was 2³² − 1, which leaves no value for anybody's folders.
  Each such round takes 244 million, so a bound in between only gives up that room for a part of the range.
  So a source's value in the last quarter is not marked, and [a migration refuses it](#values-in-the-last-quarter).
- At level 5, an account is not raised if [its folders' records are on a lost page](bugs/quarantined-accounts-uidvalidity-fell.md), nor an unused one on a full disk.

## Values in the last quarter

A kept value that no mark covers falls if a forcing or restore undoes its migration. Above about 4.07 billion it falls even if the migration stays, since the timeline's share wraps it around.

| option | verdict |
|---|---|
| A mark for each such address | It would move the limit up, but not remove it: 2³² − 1 has no higher value, and each forcing needs another. A source that draws its values at random would put most accounts into etcd |
| Give the folder a lower value in the migration | To its apps, the value then falls for certain at the cut-over, and they all fetch the folder again |
| Refuse the account, unless the operator accepts the risk | Built first, as `--accept-high-validities`. An option is no fix |
| **Refuse the account before anything is changed, unless the operator asks for lower values** | Built, as `--renumber-high-validities`. The database itself keeps no such value, whoever sends it. The others were only reasoned about |

That some limit exists is beyond any design. Where it lies is our choice. A value that an earlier pass has brought is not refused, since that would prevent nothing.
Values that earlier releases kept remain a known issue. Renumbering them at the upgrade would make them fall for certain, and a restore to before it would bring them back.
The check is in the command's plan, so that a dry run shows it. Dovecot's values are times, which stay below the limit until 2072.
