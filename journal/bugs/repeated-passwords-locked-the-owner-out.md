# Repeated passwords locked the owner out

**Found by** the tester of connectors.

**What broke.** Two devices behind one address repeated their revoked passwords in turn, and the new password was then throttled. Ten tries with the right password did the same, while LDAP failed at the user's bind. So did one old password, while the pool of hashing was full.

**Cause.** Only the last wrong guess was remembered, and an undecided attempt not at all.

**Fix.** The keeper remembers the last 17 different guesses of an address at an account. An undecided one is remembered under another fingerprint, so that it is charged once and never taken for wrong. A free repetition must cost no hash, and a keeper's reply has room for one guess. So each node also remembers what it has found to be wrong.

**Cost.** Each node may hash a repeated wrong password once. A second table of up to 250,000 fingerprints.

**Tests.** `test_devices_that_repeat_their_old_passwords_do_not_lock_the_owner_out`, `wrong_passwords_that_take_turns_cost_one_hash_and_one_failure_each`, `test_a_right_password_that_ldap_kept_putting_off_is_not_throttled`, `an_old_password_that_a_full_pool_puts_off_counts_once`.
