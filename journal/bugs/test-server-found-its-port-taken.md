# A test's coordinator found its port taken

**Found by** the test suite.

**What broke.** `a_watch_lists_everything_and_then_each_change` failed once: its server's process got "address in use". The product was not at fault.

**Cause, by reading.** The rig found a port by listening on it for a moment. A child that another thread was starting just then holds a copy of that
socket until it runs its program. And any listener on all addresses could be given that port, which was an ephemeral one.

**Fix.** Each server has a loopback address of its own already, so all now use one fixed port below the ephemeral ones. No limit or assertion changed.
