# A late write passed for an older archive

Each node overwrites its marks every 3 s, with a rising serial, and refuses an archive in which that has gone back. But S3 may carry out
a request after the client has given it up and sent later ones. The node then took the archive for an older copy. It wrote no more marks,
so this lasted, over restarts too, until `archive resume`.

The serial is now repeated in a second object, and the archive is an older copy only if both are behind. The two are written one after the
other, so one outage leaves a request open for one of them. It costs each node a PUT and a GET every 3 s.

Rejected: conditional writes, which not every S3 server has; and allowing a few serials of slack, since a request can be late by any amount.

Test: `test_a_write_of_marks_that_lands_late_is_not_taken_for_an_older_archive`. It failed before. It puts the earlier bytes back in the server's folder, and delays no real request.
