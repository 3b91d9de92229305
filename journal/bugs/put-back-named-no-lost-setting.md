# `put-back` exited with 0 though scripts, settings or a whole node's copy were left

**Found by** the tester of the known bugs, and a review of the design.

**What broke.** It neither returned nor named a script, alias or password that only the copy had. It succeeded though a node had not been asked, or `--user` was mistyped.
One unreadable message of the outbox or a hold kept back those behind it. After exit code 0 the manual says to move the entry away.

**Cause.** It compared only messages, and only the folders' loop went on after an error.

**Fix.** Scripts come back, inactive. Each differing setting is named, and fails the command until `--accept-differences` is given: nothing tells which side has changed it.
A silent node and an unknown address are problems. All kinds of message go through one `AccountReport::count`.

**Cost.** About ten more queries for each account. A password that was changed since is named too.

**Test.** `test_scripts_return_and_undone_settings_are_named`.
