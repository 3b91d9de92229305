# A lost write of the owner file went unseen

**Found by** the promise check: `tests/soak`, seed 389941. Both databases waited for an operator. No answer was wrong.

**Cause.** A disk misdirected the one write of `owner`. Nothing read that file while the node ran, so all looked healthy. At
the next start the full folder counted as new, and so did another that had just been emptied. Two new folders are no answer (I11).

**Fix.** Every 10 s a node reads the file past the kernel's cache, and writes it again if it is damaged
(`test_data_folders.DamagedOwner`). A restart within those 10 s still makes the folder new, and `verify` does not check the file.
