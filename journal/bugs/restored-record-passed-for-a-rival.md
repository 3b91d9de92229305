# A restored record passed for a rival of the timeline that came from it

**Found by** the tester of the late fixes to the core. A database was forced on twice, the second time knowing of the first. etcd was restored to a time between, while the active ran on.
With all three nodes up, it waited: "it was forced on twice, with different copies".

**Cause.** [The rule](earlier-forcing-outranked-a-later-one.md) took the record's timeline from the noted commit. But running nodes note the later timeline again, and a backup may be older than any note.

**Fix.** The record names its timeline, which the active writes with the published epoch.

**Wrong guess.** That the log could tell. Two forcings that know nothing of each other begin seconds apart, so an epoch's number does not show whose it is.

**Test.** The simulator's `a_restored_record_is_no_rival_though_the_later_timeline_has_been_noted_again`. The model has no forcing.

**Cost.** A new field in etcd's record of a database that was forced or restored. A record from before the upgrade lacks it, and is judged by the note as before.
