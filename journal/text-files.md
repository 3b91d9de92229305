# One reader for operators' text

**Problem.** A dozen places read a file or standard input, each in its own way. A byte order mark became part of a passwd-file's first address, whose mail then bounced.
With CR line ends the other users' lines became extra fields of the first, and were printed with their passwords.

**Decision.** `candor-text` decodes with one call of `encoding_rs`, which honours a byte order mark, and makes all line ends LF. Any other encoding is refused with its line.
Guessing one was rejected: a password that is read in the wrong encoding is imported without an error, and never works. A passwd-file is checked line by line, so
`--skip-bad-lines` and comments in Latin-1 work as before. PEM files are not checked, since anything may stand between their blocks.

**Siblings**, from reading and from about 100 variants of a passwd-file, a list of accounts, a password, a config and a certificate:

- A list with commas for tabs passed for addresses, so the report printed its passwords.
- An empty list made `migrate --final` succeed, and an empty passwd-file `user import`.
- Two lines of a passwd-file that had run together printed the second password as the name of a field.
- Certificates over 2 MiB were cut short in silence.

Spaces at the end of a password are kept, since they may be part of it.
