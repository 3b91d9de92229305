# An unmounted stand-in said that it had nothing

**Found by** a review of the design, and then by the tester of the core. After a power cut in which two disks forgot a message, the stand-in started on a bare mount point. Its answer ended the wait, and it erased the mail once its disk was back.

**Cause.** The record named a stand-in by its node alone. And a stand-in read its files only once, whatever was mounted later.

**Fix.** Each answer names its data folder. The active asks for it, records it, and takes log that was saved in another for refused. An activation treats an answer from another folder as silence, says so, and asks again every 2 s.
A stand-in reads its files again when the folder changes.

We first thought of a mark in the folder, which needs no write to etcd. But a folder without the mark may also be one that the active had not reached yet, so the record would have needed a flag anyway.

At first every such stand-in was waited for. `test_mixed` then failed, since all nodes may lose power and one its disk. So one other folder is survived if all three copies were in sync and are in place,
as one copy's is. If that stand-in was the third disk of a late passive, two others forgot the mail, and its disk returns, it sets that log aside.

**Cost.** One more write to etcd when a stand-in is named. After a power cut while a copy is out, a stand-in with a new disk needs `coordinator vouch`, like a dead one. It holds from format level 7 on.

**What is left.** For the round trip between a stand-in's naming and that write, any folder's answer counts.

**Tests.** `test_it_is_waited_for_until_its_disk_is_mounted_under_the_running_node`, and `without_its_disk_it_is_waited_for`, `all_nodes_may_lose_power_and_one_stand_in_its_disk_but_not_both` and `a_new_disk_counts_once_the_record_names_it` in the simulator.
