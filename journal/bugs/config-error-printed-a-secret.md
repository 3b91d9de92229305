# An error in a config printed the secret

**Found by** the tester of access. `other_peer_secrets` without brackets was quoted in the message.

**Cause.** The parser quotes a value of the wrong type.

**Fix.** The message names only the type, for every setting.

**Cost.** None.

**Test.** `test_whole_answers.Secrets`.
