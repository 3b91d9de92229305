"""Sieve's later extensions wait for the level. The older build is in target/previous-level."""

from harness.case import ClusterCase
from harness.cluster import address
from harness.sieve import ManageSieve
from harness.system import wait_until
from test_upgrades import Steps


class Upgrade(Steps, ClusterCase):
    uses_etcd = True

    def test_no_script_is_stored_that_an_older_node_could_not_run(self):
        self.roll_from_level_3(databases=1, users=1)
        session = ManageSieve(self.cluster.nodes[0], address(0))
        self.assertNotIn("regex", session.ok("CAPABILITY"))
        for extension in ("regex", "ihave"):
            self.assertRegex(session.run('PUTSCRIPT "a"', f'require "{extension}";'), "^NO.*upgrade finish")
        self.finish()
        wait_until(lambda: "regex" in session.ok("CAPABILITY"), "the extension to be offered")
        session.install('require "regex";')
