# A script that was deleted at the source still ran

**Found by** the tester of clients and connectors.

**How it showed.** The active script included another with `:optional`, and the user deleted that one between two passes. After the cut-over it went on forwarding her mail.

**Cause.** A pass deletes no script, since it may be the last copy. It only made it inactive, but `include` finds any script by its name.

**Fix.** Before the cut-over, a pass renames each script whose name the source lacks to `NAME (not from the source)`. That also covers the site's includes.
The first version also renamed a script whose original was left out. The tester of this fix showed that this took away one that the operator had mended, after which mail was discarded.
If the same text comes back at the source, the script gets its name back.

**Cost.** A script that was put here by hand before the cut-over is renamed too. Each kept script takes one of the account's 32 places.

**Test.** `test_one_that_the_source_has_deleted_is_kept_but_no_longer_included`, and `test_one_that_was_mended_here_keeps_its_name_while_the_sources_is_left_out`.
