# Dovecot could not open some exported folders

**Found by** a review: those with a backslash in their name, or a level that starts with a tilde.

**Cause.** Export escaped as little as it could. Dovecot's listescape plugin looks for the name as it would have written it.

**Fix.** Both are escaped (`maildirs::an_export_spells_names_as_dovecots_plugin_does`).

**Cost.** Such names now need the plugin, as those with a dot did.
