# A silent relay delayed a message that had a vacation response

**What broke.** The message waited for up to 70 s, and its other recipients got `451`. **Found** by reading.

**Cause.** The delivery waited for the relay's verdict, although [nothing depends on it](vacation-response-held-back-the-mail.md).

**Fix.** A sound relay gets 2 s. After that the response goes on in a task of its own, and while there is such a task no message waits at all.
The node knows which responses are under way, so another detail of the address does not repeat one.

**Cost.** If the node stops while a response is under way, that sender may get none for its `:days`.

**Test.** `test_mail_does_not_wait_for_a_silent_relay_and_is_answered_once_when_that_speaks`.
