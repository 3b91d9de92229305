# A node without an archive kept the uploads

**Found by** the second tester of the operator's tools. One node's config had no `[archive]`. Nobody uploaded the databases of which it would have been
the uploader, and `archive flush` said that they were not online.

**Cause.** Such a node gave its partners no standing. So it was neither absent, behind nor in disagreement, and they left the job to it.

**Fix.** It answers that it is absent from all its databases. Passing over every silent partner was the other way, but then load alone would double the uploads.

**Test.** `a_node_without_an_archive_leaves_its_uploads_to_others`.

**Cost.** None. Its clock now counts among its partners' too.
