# A script that was deleted at the source still ran

**Found by** the tester of clients and connectors.

**How it showed.** The active script included another with `:optional`, and the user deleted that one between two passes. After the cut-over it went on forwarding her mail.

**Cause.** A pass deletes no script, since it may be the last copy. It only made it inactive, but `include` finds any script by its name.

**Fix.** Before the cut-over, a pass renames each script that it has not brought to `NAME (not from the source)`. That also covers the site's includes, and an old version of a script that no longer compiles.
If the same text comes back at the source, the script gets its name back.

**Cost.** A script that was put here by hand before the cut-over is renamed too. Each kept script takes one of the account's 32 places.

**Test.** `test_one_that_the_source_has_deleted_is_kept_but_no_longer_included`.
