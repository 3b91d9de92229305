# A pass after the cut-over renamed live folders

**Fault.** Every pass gave the account its source's separator. An account that was cut over before namespaces were stored shows `Bills/2026`, and its apps and
scripts use that name. One more pass from a server with `.` made it `Bills.2026`, and said `identical`. `fileinto "Bills/2026"` then missed its folder.
It also undid an operator's `user namespace`.

**Fix.** After the cut-over a pass only adds, so it keeps the account's prefix and separator too, and reports the source's as left out.

**Test.** `test_a_pass_after_the_cut_over_renames_no_folder_under_apps_and_scripts`.
