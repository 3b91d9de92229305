"""The base class of the tests that cut whole sites off, each with a member of etcd."""

import contextlib
import time

from .fleet import Fleet
from .network_case import NetworkCase
from .system import wait_until


class SiteCase(Fleet, NetworkCase):
    def prepare(self):
        load = super().prepare()
        # Each node has clients of every database, so they rest longer than among three nodes.
        load.longest_rest_seconds = 0.5
        wait_until(lambda: self.survived() == set(self.sites()), self.sites)
        return load

    def nodes_of(self, site):
        return [node for node in self.nodes if node.site == site]

    def nodes_outside(self, site):
        return [node for node in self.nodes if node.site != site]

    def machines_of(self, site):
        return self.nodes_of(site) + [member for member in self.cluster.etcd_members if member.site == site]

    def give_etcds_lead_to(self, site):
        members = self.cluster.etcd_members
        next(member for member in members if member.site == site).take_lead(members)

    def cut_off(self, site):
        """Its nodes keep running, and its own clients still reach them. Operators ask the others."""
        inside = self.machines_of(site)
        outside = [it for it in self.nodes + self.cluster.etcd_members if it not in inside]
        self.load.excuse(*self.nodes_of(site))
        self.etcd = next(member for member in self.cluster.etcd_members if member in outside)
        for node in self.nodes_of(site):
            node.up = False
        self.note(f"{site} is cut off")
        cut = self.network.partition(inside, outside)
        self.cut_at = time.monotonic()
        return cut.wait_for_effect()

    def heal(self):
        self.assertGreater(sum(self.do(self.network.heal)), 0)
        for node in self.nodes:
            node.up = True

    def validities(self, node):
        found = {}
        for user in self.load.users.values():
            with contextlib.closing(node.imap(user)) as session:
                found[user] = session.status("INBOX")["UIDVALIDITY"]
        return found
