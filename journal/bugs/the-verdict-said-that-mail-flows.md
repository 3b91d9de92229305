# The verdict said that mail flows

**Fault.** An active whose disk hangs stays the active if no other copy can take over. So a database whose three disks hung was `online`, and the verdict said "Mail flows and is safe".
And the status's summary left out a node with a failed disk among several.

**Fix.** Fewer than two working copies are critical. The summary looks at each disk.

**Test.** `test_it_is_critical_while_every_disk_of_a_database_hangs`, which failed before.
