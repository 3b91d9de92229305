# A STORE that was less than 0.1 s late overwrote a later flag

**Found by** the reviewer of weakened promises.

**How it showed.** A client sent STORE and left unseen. Another changed that message's flags. The STORE ran within 0.1 s of its arrival, and undid that.

**Cause.** [Only commands that destroy mail](fresh-late-command-destroyed-mail.md) were bound to what their client knew.

**Fix.** A STORE first goes as `StoreKnown`, with the session's MODSEQ. If it would change a message that has come or changed since, it changes nothing. The plain change follows, and
the client must acknowledge a line before each sending. So must a pipelined STORE that was sent before the client could have read the news, and a FETCH that marks such a message as read.
A STORE with UNCHANGEDSINCE names its own bound.

**Cost.** A STORE that races another to the same message, or follows SELECT in one pipeline, takes a round trip to the client and its delayed acknowledgement. If the mailbox is busy, its other changes wait that long.
No other STORE pays anything. Until `upgrade finish` the gap stays.

**Tests.** `test_it_is_asked_for_before_it_overwrites_a_later_flag_too`, `test_and_before_a_run_of_stores_or_a_fetch_marks_mail_as_read_again`.
