"""The list of undone orders tells whose account `user restore` had brought back."""

import unittest

import test_earlier_holders
import test_upgrades
from harness import forcing
from harness.archive import ArchiveCase, moment
from harness.case import ClusterCase
from harness.cluster import CANDOR, address
from test_earlier_holders import ANN, SALES


class UserRestores(test_earlier_holders.Holders, ArchiveCase):
    uses_etcd = True

    def setUp(self):
        super().setUp()
        self.start(databases=1, users=1).wait_healthy()
        self.add_account(ANN)
        self.send(ANN, "for the first holder")
        self.flush()
        self.then = moment()

    def undo(self, orders):
        forcing.undo(self.cluster, [0], orders, self.folder)

    def bring_back(self, *options):
        self.order("user restore", ANN, "--at", self.then, *options)

    def delete_and_bring_back(self):
        self.order("user delete", ANN)
        self.bring_back()

    def add_again_and_fill(self):
        self.order("user delete", ANN)
        self.add_account(ANN)
        self.bring_back("--same-owner")

    def assert_stays(self):
        self.assertEqual(self.commands(), [])
        self.order("database confirm-accounts", "--all")
        self.assertEqual(self.count(ANN), 1)

    def test_mail_waits_for_an_address_that_had_gone_back_to_its_first_holder(self):
        self.pass_on(ANN)
        self.undo(lambda: (self.delete_and_bring_back(), self.order("user passwd", ANN, "--password", "the-firsts")))
        self.assertEqual(self.commands(), [""])
        self.assertIn(ANN, self.refusal("database confirm-accounts", "--all"))
        self.assertEqual(self.code_for(ANN), 451)
        self.delete_and_bring_back()
        self.order("database confirm-accounts", "--all")
        self.assertNotEqual(self.login_result(ANN, test_earlier_holders.NEXT_PASSWORD), "OK")

    def test_a_restore_of_a_deleted_account_is_listed(self):
        self.order("user delete", ANN)
        self.undo(self.bring_back)
        self.assertIn(f"had brought back {ANN}", self.order("database undone"))

    def test_an_account_that_was_deleted_and_brought_back_stays(self):
        self.undo(self.delete_and_bring_back)
        self.assert_stays()

    def test_so_does_one_that_was_added_again_and_filled(self):
        self.undo(self.add_again_and_fill)
        self.assert_stays()

    # A known issue: the new account does not record whose mail it got.
    @unittest.expectedFailure
    def test_it_stays_after_a_restore_of_the_cluster_too(self):
        self.add_again_and_fill()
        self.flush()
        self.cluster.destroy()
        self.cluster = self.restore("restored", "--at", self.then)
        self.assert_stays()


class AcrossAnUpgrade(test_earlier_holders.Holders, test_upgrades.Steps, ClusterCase):
    uses_etcd = True

    def test_the_list_warns_if_the_forcing_goes_back_before_the_finish(self):
        self.start_older(databases=1, users=2)
        self.replace(self.cluster.nodes, CANDOR)
        alias = ("alias add", SALES, address(0))
        forcing.undo(self.cluster, [0], lambda: (self.order(*alias), self.finish()), self.folder)
        self.assertIn("likely to lack", self.order("database undone"))
