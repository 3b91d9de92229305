# An old export replaced a folder under its UIDVALIDITY

**Found by** reading. A migrated folder with a fresh UIDVALIDITY was exported, and then gave out more UIDs. `migrate --replace` from that export kept the value,
and gave out those UIDs again. So it did with an emptied folder of the user's own that another source had filled meanwhile.

**Cause.** Emptying a folder spent only its source's value, and taking over an empty one spent none.

**Fix.** Both spend the folder's own value, as a deletion does.

**Tests.** `an_old_export_does_not_replace_a_renumbered_folder_under_its_validity`, `nor_an_emptied_folder_that_another_source_has_filled_since`.

**Cost.** Apps fetch such a folder again.
