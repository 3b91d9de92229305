# One message to several details got up to 16 vacation responses

**Found by** review. Redirects were repeated in the same way.

**Cause.** Recipients were filtered side by side, and each took the first one's note for a sending in doubt.

**Fix.** The details of one account are filtered one after another (`test_a_message_to_many_details_is_answered_and_redirected_once`).

**Cost.** Such a message takes longer. If it comes on two connections at the same moment, there may still be a repeat, which is marked.
