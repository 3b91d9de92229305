"""Among three nodes, one is lost, one has a new disk, and the only whole copy has restarted."""

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.system import wait_until

USER = address(0)


class LastWholeCopy(ClusterCase):
    def test_it_goes_on_with_a_new_folder_on_an_operators_word(self):
        cluster = self.start(databases=1, users=1)
        cluster.wait_healthy()
        whole, emptied, lost = cluster.nodes
        lost.kill()
        first = cluster.databases()[0]["epoch"]

        def has_epoch_without_it():
            database = cluster.databases()[0]
            if database["state"] == "online" and database["epoch"] > first + 1:
                return True
            cluster.command("switchover", 0, "--to", emptied.id if database["active"] == whole.id else whole.id)
            return False

        wait_until(has_epoch_without_it, cluster.summary)
        message = mail.message("kept")
        whole.lmtp().deliver(USER, message)
        whole.kill()
        emptied.kill()
        emptied.replace_disk()
        emptied.start()
        whole.start()
        wait_until(lambda: "with a new disk does not count yet" in str(whole.status()), whole.status)

        def is_released():
            answer = whole.admin("POST", "/v1/coordinator/vouch", {"accept_data_loss": True})
            return not answer["waiting"] and cluster.databases()[0]["state"] == "online"

        wait_until(is_released, cluster.summary, pause=0.5)
        self.assertEqual([mail.without_trace(it) for it in whole.imap(USER).bodies().values()], [message])
