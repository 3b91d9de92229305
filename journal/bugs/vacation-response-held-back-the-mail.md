# A vacation response held back the mail that it answered

**Found by** review. While the relay answered a response with `450`, or was down, the incoming message got `451`, until it bounced.

**Cause.** Only a `5xx` was forgiven a response.

**Fix.** Whatever the relay does with a response, the message is saved. The note is withdrawn, so the sender's next message
is answered (`test_mail_does_not_wait_for_a_vacation_response`).

**Cost.** A response that the relay does not take is not tried again for that message.
