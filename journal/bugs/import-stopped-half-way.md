# An import stopped half way, or gave tiny quotas

**Found by** the tester of recovery.

**How it showed.** Before `upgrade finish`, one unusual hash failed its batch of 500 accounts in every run, also with `--skip-bad-lines`. And `storage=1 G` gave a quota of 1,024 bytes.

**Cause.** Only the node knew the rule about hashes. `G` passed for a field to ignore.

**Fix.** If the file has such a hash, the command asks for the level first, and names it as a bad line. A lone unit after a quota makes a bad line too.

**Cost.** One more pass over the file.

**Tests.** `test_such_a_hash_is_a_bad_line_like_any_other`, `a_unit_that_a_space_has_cut_off_makes_a_bad_line`.
