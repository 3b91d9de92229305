# A deleted account's script ran on its successor's mail

**Found by** the tester of access.

**How it showed.** An address was deleted and added between RCPT and the dot. The new account got the message, and the old script redirected it.

**Cause.** RCPT read the script, but held on to the account's identity only for aliases.

**Fix.** RCPT finds out which account the script is of. Each call of the script, and the saving, is refused for any other. The reply is 451.

**Cost.** Two more reads at RCPT, for an account with a script and no alias. A new kind of answer would save them, but only from level 5 on.

**Test.** `test_a_deleted_accounts_script_does_nothing_with_its_successors_mail`.
