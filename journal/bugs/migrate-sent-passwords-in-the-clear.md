# `migrate` could send the password in the clear

**Found by** reading the guide, which admitted it.

**Cause.** `imap://` used STARTTLS only if it was offered, and whoever is on the path can strip the offer.

**Fix.** A source on another machine must offer it, unless the operator gives `--allow-cleartext`
(`only_this_machine_is_spared_starttls`).

**Cost.** A script that migrates from such a source needs the flag.
