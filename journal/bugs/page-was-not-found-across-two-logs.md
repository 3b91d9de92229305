# A lost page was not repaired, though the archive and a copy had all of it between them

**Found by** the tester of failover and repair. Two nodes died, and the third had lost a page whose last change was not archived yet. After the forced
activation that mailbox stayed offline, and `candor restore` failed. So it was if all copies lost a page before a new timeline's first page set had it, or after an outage of the archive that outlasted the ring.

**Cause.** A search follows a page's changes back from the wanted version, and read only one timeline's log. Where the last changes lay in a later timeline, or only in the copy's ring, it could not begin.
It gave the page set's image, which the ring no longer reached. The simulator's archive always gives the newest version that it has, so it hid this.

**Fix** (`archive/src/read/find.rs`). A record that a timeline lacks is looked for in the later ones, and then in the copy's own ring and segments. Each change has the checksum of its result, so one of another history yields nothing.

**Cost.** A search for a page that is really lost makes a few more listings, and reads the copy's log again for each set that it tries. It does not ask other copies for their log.

**Tests.** `a_page_is_found_that_the_first_set_after_a_forcing_lacks`, `a_page_is_found_whose_last_change_only_the_copys_own_log_has`.
