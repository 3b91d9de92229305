# The older of two outdated images won

Two caches swallowed page writes while all three copies were sound, so no log was kept. Then the third node went away for
three laps of the ring, and the caches were lost. When it returned, a few mailboxes stayed quarantined, with all nodes up.

Their index pages were stale on all three disks. The kept log could roll forward the image of the node that had been away,
but did not reach back to the other two. A copy kept only the last image that a peer had offered, and with few pages
left it asked its peers in the same order in every round. Now it keeps the newer image. No mail was lost.

Found by `test_long_faults.NodeAway`, in about one round of ten. Test: `the_newest_of_two_outdated_images_is_rolled_forward`.
