# A dozing link failed at one end only

**Seen.** Among 18 idle nodes, an active was cut from its two passives, and from nobody else. The next delivery got `451`.
Without dozing, the passives take over in about a second.

**Cause.** Only a frame that a node sends makes it expect an answer on a dozing link. The active sent the mail and gave the links up. The passives sent nothing,
and so would have followed it for up to 31 s. Word of the loss reached them through every other node, but did not say who had lost them.

**Fix.** The word names both ends, and the missed node sends it on to the one that missed it. That wakes its end of the link.
Waking all its links would need no name, but takes a frame for each pair of nodes.

**Wrong guess.** That any database of an idle fleet would show it. The first passives are mostly neighbours, whose links carry pings and clocks, and never doze.
`test_dozing_links` moves both copies away, and waits until the kernel shows the sockets silent.
