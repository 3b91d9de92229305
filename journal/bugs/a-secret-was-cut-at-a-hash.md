# A secret was cut at `#`

**Fault.** The library that reads S3's credentials file took `#` or `;` anywhere in a value for the start of a comment. With such a secret or token, nothing was archived.

**Fix.** Only whole lines are comments.

**Test.** `test_a_file_is_read_again` has both in its second token, and failed before.
