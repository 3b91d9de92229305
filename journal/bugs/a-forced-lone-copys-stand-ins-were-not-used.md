# A forced lone copy's stand-ins were not used

**Found by** the tester of the core. A lone copy was forced on after its site was gone, and later lost its disk. The other site came back. A forcing then gave up all mail since, although two stand-ins had every byte, and they deleted it.

**Cause.** The forced epoch began after a tail of the old epoch, which the other site never got. The stand-ins had that tail too, but an activation ignored all their log from before the latest timeline. So the rest could be joined to no copy's log.

**Fix.** Such log counts as far as it leads up to a run that counts (`add_ancestors`). What a forcing does give up, [a stand-in sets aside](a-stand-in-deleted-what-a-forcing-gave-up.md).

**Cost.** None.

**Test.** `its_stand_ins_have_its_mail_after_a_forcing_too`, in the simulator.
