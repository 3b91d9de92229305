# `user import` refused hashes that Dovecot takes

**Found by** review, and then a comparison with `doveadm pw -t`.

**What broke.** MD5-CRYPT and SHA-CRYPT hashes with a salt such as `q+Zk-_==` were bad lines, so their users could not log in. The comparison also found bcrypt's `$2x$`, and base64 with white space or with unused bits set.

**Cause.** `pwhash` takes only salts of crypt's 64 digits, and our check copied that rule. But these schemes hash the salt as it is written.

**Fix.** `sha-crypt` and `md5crypt` compute those hashes, with any salt. `$2x$` is checked by giving bcrypt the key that the faulty version made. Base64 is read as Dovecot reads it.

**Cost.** Three small crates. A node of 0.3.0 cannot check such a hash, so import them once all nodes are upgraded.

**Left.** Through the system's crypt(3), Dovecot's `{CRYPT}` also takes schemes that our manual does not list, such as scrypt and extended DES. The import names those lines.

**Tests.** `dovecots_hashes_fit_their_password_alone`, `test_hashes_with_any_salt_that_dovecot_takes_are_imported`.
