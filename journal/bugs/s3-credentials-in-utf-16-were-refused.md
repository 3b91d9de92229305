# S3's credentials file was refused in UTF-16, or with CR line ends

**Found by** the testers of the operator's tools and of recovery.

**Cause and fix.** It was not read through the crate `text`, as an operator's other files are. Now it is, at no cost.

**Test.** `credentials_may_be_in_utf_16_and_have_any_line_ends`.
