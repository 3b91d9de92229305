# Strangers filled the ManageSieve port

**Found by** the tester of the known bugs.

**How it showed.** 270 silent connections from nine sites shut every user out.

**Cause.** None gave way before its minute was over.

**Fix.** The connection that takes the last place closes the oldest that has not logged in.

**Cost.** In a flood, a user must log in before 255 more connections have come.

**Test.** `test_silent_strangers_give_way_at_the_managesieve_port_and_users_do_not`.
