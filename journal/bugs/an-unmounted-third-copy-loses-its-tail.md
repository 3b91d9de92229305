# An unmounted third copy loses its tail

**Open. Found by** the tester of the commit rule. Two disks forgot a message in a power cut, and the third copy's node started on a bare mount point. The database went on, and that copy cut the message off once its disk was back.

**Cause.** One copy in a new folder is survived like any lying disk (`failover::folders`). Its old folder's tail then looks like one that was never committed.

**Why it is open.** To wait for that folder would break the promise that all nodes may lose power and one its disk, since a lost disk and an unmounted one look alike.
The tail should be set aside instead, [as a stand-in's is](a-stand-in-deleted-what-a-forcing-gave-up.md). The record's `unheard_epochs` would have to list such an epoch, and the active would have to take a follower with log beyond it for diverged. That was not tried.

**Test.** `test_the_message_is_served_or_set_aside_once_the_disk_is_back`, which is expected to fail.
