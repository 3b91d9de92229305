# A disk too small for its rings took mail, and then none

**What broke.** On 48 MiB with a ring of 64, mail was taken with no alarm. After some 37 MiB the ring had filled the disk, and not even a deletion could be logged.

**Found by** reading, and shown with real processes.

**Cause.** The gauge counted rings for three quarters of a disk at most, on purpose. That also let the planner overfill a small disk.

**Fix.** Rings count in full. Such a disk is nearly full from its first moment, says that it is too small and how much it needs, and lets no page file grow until it is enlarged.
A new database on two such disks thus takes no account, and no mail.

**Rejected.** Giving the ring's old blocks back, since repair and lagging peers read them. Refusing to start, since mail that is already there must stay readable.

**Cost.** A small disk that used to work for a while is refused at once. One that has mail already still takes more into its free pages, under the alarm, until the rings have filled it.

**Test.** `test_an_empty_mailbox_takes_mail_for_more_than_a_lap_of_the_ring`.
