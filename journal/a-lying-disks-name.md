# How long a disk counts as a liar

**The problem.** A disk counted as lying while it had three episodes within ten minutes, by a list in memory. The planner drains it after `rebuild_after_seconds`, 30 minutes, without a break. So
a disk that lied every six minutes was never drained. And a restart, which a bad controller causes and an operator tries first, cleared its name.

| option | verdict |
|---|---|
| Three episodes within a day | One burst of 15 s would drain a server. So would a power cut that several copies find one after another |
| Count from `incidents/` at the start | Those records do not say which finds were new lies, and their times are a wall clock's |
| **Hold a spell against the disk for as long as it has lasted** | Chosen: `repair::lies`. A burst is forgiven after ten minutes, as before. Any steady pace up to one a day is not |

The spell is saved in `disk-lies` as lengths of time, not as dates. So no clock is trusted, and the time that the node is down does not count as honest. The file lies on the accused disk, and is
written again each minute. A new disk has none.

At first the name came from memory, and the file followed within a quarter second. A kill in between cleared a name that the status had shown. Now the name needs the saved spell too
(`Lies::is_named`), and so comes up to that much later. A disk that answers the write with an error is named all the same, or it could keep its actives by failing more.

**A handover to an empty copy** was fixed with it. A seeded copy is an acker long before it has its pages. It now says so (`is_filling`), and comes last in a handover and in a failover. An active
that is only slow or lying keeps the database rather than give it to such a copy. `Ack::is_sound` would not do: one page that all copies have lost makes every copy unsound.
