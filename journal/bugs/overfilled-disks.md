# Four ways past the check for disk space

The first three took all three disks to 0 bytes free. Pages could then not be written, and no account could delete anything.

| how | why it passed | now |
|---|---|---|
| Ten accounts STORE 32 MiB of keywords at once | Each long change was checked alone, and cannot be refused later | It books its space, in a record that survives a failover |
| One account adds a keyword of 120 bytes to 300,000 messages | What is prepaid against the quota was not counted against the disk either | It counts, unless the account's keywords would stay under 64 KiB |
| Ten accounts create and subscribe to 10,000 folders each | Names were never checked | They are, beyond about 100 |
| `\Deleted` is set on 300,000 messages, and takes 14 MiB of the margin | Their MODSEQ passed 127, so each entry grew by a byte and each full leaf split | An entry's MODSEQ always has eight bytes |

Bookings belong to one database, and a disk has several. So a COPY or STORE needs four times its bytes to be free, and
a large change pauses if the disk is full all the same. Its own mailbox is closed until there is room, and the others
can delete. Undoing the change instead would need the old flags of every message.

Tests: `test_space.FullDisks`, and `mail::model::tests::limits`.
