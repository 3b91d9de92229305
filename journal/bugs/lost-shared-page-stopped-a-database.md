# A lost shared page stopped a whole database

**What broke.** If no copy had the free-space summary or a page of the receipts, every delivery to the database was
told to try again, for good. A lost bitmap stopped expunges, and a lost list of drafts stopped large messages. The specification
lets only the affected mailboxes stop, and these pages hold nobody's mail.

**Found by** review, against trap 15 of the prior art.

**Cause.** Quarantine named such a page, and then only waited for a source.

**Fix.** The active makes the page anew in an ordinary transaction (`mail::model::renewal`), and logs a warning.

| page | made anew | cost |
|---|---|---|
| summary | at once, from the bitmaps and the flush map's page count | none |
| receipts | at once, empty, in a new *era* | changes in flight are told to try again |
| bitmap | after a minute, as all allocated | the free space of its group, 2 GB at most |
| drafts | after a minute, empty | uploads in flight are told to try again; the space of all drafts |

Emptying the receipts would let a retry be applied twice. Waiting until every sender has given up would rest on clocks,
and the first sending of a call can arrive after its retry. So a change names the era that its sender knew when it
first sent it, and a database refuses any other. The sender goes again in the new era only if that was its one sending.

A lost page of the directory or the graveyard still waits for a source: nothing else knows what they hold.

**Tests.** `crates/mail/src/quarantine/tests/renewal.rs`, and `tests/test_shared_pages.py` on real nodes.
