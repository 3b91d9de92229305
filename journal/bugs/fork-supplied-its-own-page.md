# A fork supplied a page of its own

**Found by** the developer, by reading. Two machines and etcd were reverted unseen, and used an epoch again. The third copy came back with the first history,
and a repair took its page: the same number and version, but another message's bytes.

**Cause.** A diverged copy held its pages back only if its own log or a seed had shown the fork. Where the active saw it first, or nobody had yet, it supplied them.

**Fix** (`replica::messages`). A request for pages or old log names the ids of their epochs. A copy that has one of those epochs under another id gives nothing.

**Test.** `a_fork_supplies_no_page_that_merely_has_the_same_version`, `a_fork_fills_no_hole_in_the_log` and `a_fork_lends_no_record_to_a_rebuild`, in the simulator.

**Cost.** Some 30 bytes a request for each epoch. The link version is now 12.
