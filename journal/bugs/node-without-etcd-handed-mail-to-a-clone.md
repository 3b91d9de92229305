# A node without etcd handed mail to a clone

**Found by** a review. A node restarted while etcd was down. A clone of its peers, with an etcd of its own, still listed its address
and called it. The node passed 12 of 12 messages to the clone, and answered 250.

**Cause.** The roster lets in any process of a node of which it has no record, so that mail flows without etcd. That also holds after a wipe.

**Fix.** Such a link is not *verified* until the record names its process, or that very run has answered a call to the node's
configured address. Until then no question, call or log goes over it, and only a request for the status is answered
(`test_clones`, `..._passes_mail_to_its_peers_and_none_to_a_clone`).

**Cost.** One more handshake for a caller without a record. A restarted node that cannot dial a peer does not use it until etcd is back.
A clone that keeps calling still displaces the real link meanwhile, so clients of that node may get "try again".

**Rejected.** Refusing every call until etcd is heard would stop that node's mail in each outage. The address that a peer shows is its own claim, and differs behind NAT.
