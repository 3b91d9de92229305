# A pass over a live Maildir missed a delivery for good

**Found by** a review. Every later pass failed with "has come back".

**Cause.** The UID list was read after the scan, so the pass ended with a UIDNEXT above a message that it had not seen.

**Fix.** The list is read before the scan too. The listing ends before the first UID that was given in between and has no file
(`a_listing_ends_before_a_delivery_that_its_scan_missed`). Reading it only before would have had the pass guess UIDs that Dovecot had
already given.

**Cost.** One more read of the list for each listing.
