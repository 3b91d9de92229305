# Internal errors showed only in the log

**Found by** the review of the design. It comes from reading. No tester has made such an error happen on the real programs.

**Cause.** A mailbox with a record that makes no sense answers "try again" for ever, and that was one line of the log. Expiry passed over a refusal without any line. And the release let numbers wrap, where the tests stop.

**Fix.** The status names the database and the node for a day. Expiry logs each refusal. The release checks for overflow.

Still open: `verify` compares pages, and does not check what they mean. One such error in an early step of tidying also stops the later steps.

**Cost.** An overflow now ends the node. The time that the checks take was not measured.

**Test.** `an_internal_error_needs_attention` covers the status. Nothing tests the way there, since a forged page is refused before it is read.
