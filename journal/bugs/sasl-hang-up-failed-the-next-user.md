# Behind a balancer, a throttled guesser failed the next user's submission

**Found by** the tester of connectors.

**How it showed.** The next client of that `smtpd` got 454 for its right password.

**Cause.** "Try again" was said by a reset. HAProxy passes that on as a plain close, and Postfix then writes its next login into the closed connection.

**Fix.** It is said by silence. Postfix gives up after 10 s with 454, and connects anew. `FAIL` was not chosen: it becomes 535, and a throttled owner would be asked for another password.

**Cost.** That 454 takes 10 s.

**Test.** `an_attempt_that_must_wait_gets_silence_and_keeps_its_connection`.
