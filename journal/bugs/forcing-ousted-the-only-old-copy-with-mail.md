# Forcing ousted the only old copy that had mail

**Found by** review, in the simulator. Two disks were empty, the leaving copy had older mail, and a move's new copy had the latest. Forcing put the new
copy in the leaving one's place, and it died just then. The next forcing heard only the empty disks, and offered an empty database.

**Cause.** With all three answering, the new copy always replaced the leaving one.

**Fix** (`failover::force`). It replaces the one with the least log (`a_copy_that_forcing_brings_in_replaces_an_empty_one_and_may_then_die`).

**Wrong guess.** That a page which the new copy lacks would be lost too. The ousted copy did supply it.

**Cost.** The leaving copy may stay, and must then be moved again.
