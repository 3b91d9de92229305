# What a skip covers

**Problem.** Two known issues were left about UIDVALIDITYs: one can come again if all disks and etcd forget, and a forcing can lower a very high one.
We looked for a rule that closes each, and found none at a fair price. **Both are still open.** The first is narrower now, and the search found a third, which is worse.

## UIDs come again too

A start that no running copy confirms raises the count of skips, which lies in etcd. If all disks and etcd go back to before such a start, the next one raises the count to the same number.
Putting the same snapshot of all machines back twice is enough. In the simulator one message was appended after each of two such starts, and both got UID 65,537 under one UIDVALIDITY.
An app that has the first never fetches the second. By reading, the same holds for a snapshot from before a restart of all nodes, and for over 65,536 forgotten arrivals in one folder.
The journal had hints of this, and the known issues did not.

So one statement covers all these cases. **If all disks and etcd forget, a skip passes over 65,536 UIDs of a folder and 128 values of an address, but over no other start and no migration.**

## What was built

Each test failed without its fix.

| gap | fix | test |
|---|---|---|
| An account with migrated values was renamed, and that was forgotten. The name's next holder stayed below it, since the [bound](a-start-without-witness.md#a-name-whose-holder-was-forgotten) went by the clock | The bound is above the cluster's [mark](validity-marks.md) too, which every node saves | `test_so_it_does_if_that_holder_had_migrated_values_far_ahead_of_the_clock` |
| With that change alone, two starts had the same bound, since a mark does not rise with time | The bound is above the earlier one too | `test_so_it_does_if_the_forgotten_rename_followed_a_power_cut` |
| An account was deleted and added again, that was forgotten, and the operator repeated it. The value was the same if another account had been added first, or if the deleted one had moved | A deletion applies the skip that the account still owed | `an_account_that_is_deleted_and_added_once_more_is_above_its_forgotten_successor` |

The mark is read when the bound is made, and not at each rename. A rename raises the mark, so each would otherwise go 2²⁰ above the last.

**Cost.** One more read of etcd for each database after a start without a witness, which was not timed. Nothing new is stored.

**What these leave,** by reading.

- A holder whose values no remembered mark covers: its migration was forgotten by etcd and every node, or it lay in a database that alone had been forced. With the mark at its top, the bound no longer rises either.
- A new account that counts up into the values of a forgotten one, which had begun above a deleted account with many folders. Or the account of a moved address whose deletion was kept, and whose creation was forgotten.
  Their UIDs begin above the skip, so apps only see the forgotten mail as expunged.

## Why the clock does not close it

Let all disks and etcd be in a state S. Start them at the times t₁ < t₂ < …, let a folder take K messages at once after each start, and put S back each time. The starts differ in nothing but the clock.

1. If the clocks go back too, the runs are equal. The folder then repeats a UID, unless every such start changes its UIDVALIDITY to one that only chance or an operator supplies. An ordinary power cut looks the same.
2. If the clocks are right and the UIDVALIDITY stays, each start needs K UIDs that no other has. With starts that are Δ apart, S can be at most 2³² × Δ / K old. For K = 65,536 and Δ = 8 s that is six days.

So a design must give up one of three things: that a power cut changes no UIDVALIDITY and needs no operator, that a folder takes a burst after a start, or that a start may come at any time.
That does **not** show that no design avoids the harm. So the rows stay in the known issues. These designs were reasoned about, and none was built.

| design | price | what it leaves |
|---|---|---|
| A new timeline at each start without a witness | Every app downloads all mail after each power cut, against promise 17 | Forgotten migrations |
| No count passes a line that follows the clock | One folder in 8 s for each account after a power cut, since later timelines must stay above the line. A migration or RENAME of 1,000 folders waits for two hours | All UIDs, and forgotten migrations, which can bring any value |
| The count of skips rises by one for each Δ since the state's last sign of life, and a start waits for the next multiple of Δ | With Δ = 8 s, three days without power take half of every folder's UIDs. With Δ = 1,024 s, a start waits for up to 17 minutes. Idle databases must write the time, and two clocks must agree on it | Bursts, and forgotten migrations |
| Each start without a witness asks the archive where the log ends, and waits for an operator if its own is shorter | Up to 5 s at such a start. A [clone that wrote to the archive](../docs/fault-model.md) would stop production, which today goes on | Clusters whose archive is absent, away or behind |

The last is the one to build next. It would also notice that mail was lost, and `Candidate::may_be_left_behind` already asks that question in another case. It changes the rule for failovers, so it needs the model first.

**Checked by another,** by reading. The second step holds, and so does the arithmetic here and in the table. The design must be safe for any two starts, so all their ranges must be disjoint.
The first step says too much: chance could also choose the skip. That would make a repeat unlikely, but not impossible, and would spend a folder's UIDs in a few starts.
Both steps assume that nothing outside the disks and etcd remembers. Asking such a witness is a fourth way out, and is the table's last row. So the page is right to call this an open bug.

The check found one more case, which was not tried. Nothing limits the UIDs that are given out between two of etcd's notes.
So the limit of 65,536 also applies if two disks forget while the third of three nodes and etcd are out, although etcd has then forgotten nothing.

## Very high values of earlier releases

A value V can rise 2³² − 1 − V times at most. Restores that cannot write to the archive are ordered by the clock alone, in steps of 8 s, which takes 3.9 million values a year.
So with such steps a value cannot be kept rising for n years if it lies within 3.9 n million of the top. That is a small part of the last quarter, and for the rest a design exists. So this row stays too.

**Checked by another,** by reading. The arithmetic holds: ten years take 39 million values, under 4% of that quarter. It binds only designs with steps of 8 s, as it says.
The design for the rest is a sketch that nobody has tried. The limit of 4.07 billion falls by those 3.9 million each year.

| design | why it was not built |
|---|---|
| `upgrade finish` lists each such folder in etcd and the archive, and a new timeline applies that list | A quarter of all folders, if the source drew its values at random. It leaves the archives that 0.4.0 wrote, and the values above 4.07 billion, which wrap around |
| A mark up to the top, only for a database that goes back to before the upgrade | All its accounts go there, and a few more forcings leave them no value for a new folder |
| A smaller share for each timeline, where the usual one wraps around | It only moves the limit, and values that 0.4.0 has shown in a forced database would fall |

A forcing changes the value in any case, so apps fetch the folder again whether it rose or fell.
