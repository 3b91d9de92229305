# The testers' proofs of 0.5.0's bugs, on the mended code

Testers had written 161 proofs and controls against 7e042158, apart from those of overload. After the fixes, 135 pass unchanged. Each of the other 26 has a reason:

| proofs | why they do not pass |
|---|---|
| 1, of a UID after forgotten starts and a restore of etcd | **The bug is open** |
| 2 of a large COPY, 1 of full stand-ins, 1 of small system disks | They need an `OK` or a `250` where Candor now says "try again" |
| 2 of a script after a forcing, 2 of a forcing's preview | The database no longer waits, since the active's own files or the stand-in have the mail. So they never get to force it |
| 6 of forcings | They log in or deliver before the accounts are confirmed, which now waits |
| 6 of restores | The harness now confirms the accounts after a restore. That is rightly refused, or comes too early for the control |
| 4 of upgrades | They need a binary of 0.3.0, which was not built. `test_older_clusters` has those cases on its fixtures |
| 1 of an upgrade from 0.4.0 | `upgrade finish` raises the level, and exits with 1 to name the database with the lost page |

**Many passed for the wrong reason at first.** The fault injector covers only a copy's folder, so the active's own `stand-in/` supplied the mail that its disk was meant to have forgotten.
The project's own tests take that folder away too.

**Fresh seeds,** without debug assertions: 700 each of `cluster`, `forced` and `moving`, and 3,300 of `lasting`, from 2027011100000 and 2027011110000 on. None failed. The aim is 20,000 of each.
