# New disks voted without having learnt

Found by reading, on the day that [the nodes began to vouch for etcd](../the-nodes-vouch-for-etcd.md). No release had it.

| what broke | cause | fix |
|---|---|---|
| Five nodes. After a lone rebuild, two disks were replaced and etcd went back unseen. The old copies served old mail | A new disk learnt from any majority, and the other new disk was part of it | One that has forgotten does not count, unless all nodes answer. It also waits for every node that is up, since the quickest may be the other new disk |
| In a cluster whose first nodes had all been removed, no node ever came to vote after the upgrade, and nothing said so | The voters were the first nodes and those who had enrolled with a majority of the voters. That was nobody | The three oldest nodes always count |
| If one first node was left, it vouched for its own new disk | It was the only voter that it knew | The same |
| One lost or garbled write to a memory file took back a vote, after a restart | The two files were written in turn, so only one had the last vote | Each save writes both, one after the other. A vote costs two synced writes |

**Tests.** `test_two_new_disks_do_not_vouch_for_each_other` and `test_vouching.Renewed` failed before. The last row was found by reading: the unit test of the files had asserted that step back,
and is now `one_damaged_file_loses_nothing_and_is_the_first_to_be_overwritten`. The model replaces one disk and has no change of members, so it could find none of these.

**[A wait that stays](../waits-that-must-stay.md).** Four nodes in three racks, and the rack with two is lost while the connections to etcd break. 633bdd2 failed over in 0.2 s. Now the databases wait for `candor coordinator vouch`
(`test_vouching.HalfInOneRack`). A fixed tie-break, for the half outside the largest rack, would end that. But it cannot stand beside the tie-break by an unbroken watch: each half could then have one. Not built.
