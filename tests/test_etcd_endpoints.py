"""Which of etcd's servers a node uses, and what it says about them."""

import shutil
import socket
import subprocess
import time
from types import SimpleNamespace

from harness.case import ClusterCase
from harness.cluster import candor
from harness.etcd import Etcd
from harness.identity import Slapd, openssl
from harness.namespace import CLONE_NEWNS, Namespace, call, gain_privileges
from harness.system import wait_until
from test_forgotten_failovers import grant_leases
from test_logins import ANN, login, set_auth

ADDRESSES = ["127.0.0.11", "127.0.0.12", "127.0.0.13"]


class OwnNetwork(ClusterCase):
    """Has loopback to itself, and a name, `servers.test`, for all of ADDRESSES."""

    def setUp(self):
        super().setUp()
        gain_privileges()
        self.namespace = Namespace.new()
        self.namespace.enter()
        self.namespace.run("ip link set lo up")
        call("unshare", CLONE_NEWNS)
        hosts = self.folder / "hosts"
        hosts.write_text("".join(f"{address} servers.test\n" for address in ADDRESSES))
        for arguments in (["--make-rprivate", "/"], ["--bind", hosts, "/etc/hosts"]):
            subprocess.run(["mount", *arguments], check=True)
        self.addresses = [found[4][0] for found in socket.getaddrinfo("servers.test", 1, type=socket.SOCK_STREAM)]
        self.assertEqual(sorted(self.addresses), ADDRESSES)


class ThreeMembers(OwnNetwork):
    def setUp(self):
        super().setUp()
        self.homes = [
            SimpleNamespace(address=address, cable=f"host{index}", namespace=SimpleNamespace(prefix=[]))
            for index, address in enumerate(self.addresses)
        ]
        self.members = [self.launch(home, [it for it in self.homes if it != home]) for home in self.homes]
        wait_until(lambda: all(member.answers() for member in self.members), "a quorum")

    def launch(self, home, fellows=()):
        member = Etcd(self.folder, home, fellows)
        member.launch()
        self.addCleanup(member.kill)
        return member

    def assert_fails_over(self):
        old = self.cluster.databases()[0]["active"]
        self.cluster.node(old).kill()
        wait_until(lambda: self.cluster.databases()[0]["active"] not in (old, None), "another active", 30)

    def assert_stray_is_named_and_unused(self, urls):
        self.start(databases=1, users=1, etcd=urls).wait_healthy()
        self.members[0].kill()
        shutil.rmtree(self.members[0].data)
        stray = self.launch(self.homes[0])
        wait_until(stray.answers, "the stray")
        for node in self.cluster.nodes:
            node.kill()
            node.start()
            self.cluster.wait_healthy()
        warning = f"({self.addresses[0]}:2379) is ignored"
        wait_until(lambda: warning in self.cluster.command("status").stdout, "the warning", 30)
        self.assert_fails_over()
        self.assertEqual(stray.contents(), {})

    def test_a_stray_among_the_urls_is_named_and_gets_no_write(self):
        self.assert_stray_is_named_and_unused(",".join(member.url for member in self.members))

    def test_a_stray_among_a_names_addresses_is_named_and_gets_no_write(self):
        self.assert_stray_is_named_and_unused("http://servers.test:2379")

    def assert_nodes_start_on_no_stray(self, start_stray, after_saving=False):
        self.start(databases=1, users=1, etcd=",".join(member.url for member in self.members)).wait_healthy()
        if after_saving:
            wait_until(lambda: all((it.data / "etcd-seen").exists() for it in self.cluster.nodes), "etcd-seen")
        backup, stray = self.members[0].back_up(), Etcd(self.folder, self.homes[0])
        self.addCleanup(stray.kill)
        for process in self.members + self.cluster.nodes:
            process.kill()
        stray.data.mkdir()
        start_stray(stray, backup)
        before = stray.contents()
        for node in self.cluster.nodes:
            node.start()
        time.sleep(6)
        self.assertEqual(stray.contents(), before)
        for member in self.members[1:]:
            member.launch()
        self.cluster.wait_healthy()
        self.assertEqual(stray.contents(), before)

    def test_nodes_do_not_start_on_one_member_that_was_restored_alone(self):
        self.members[0].write_as_another_user(20)
        self.assert_nodes_start_on_no_stray(Etcd.restore)

    def test_nodes_do_not_start_on_a_restored_member_whose_raft_log_has_grown(self):
        def start_stray(stray, backup):
            stray.restore(backup)
            grant_leases(stray, 400)

        self.assert_nodes_start_on_no_stray(start_stray, after_saving=True)

    def test_nodes_do_not_start_on_a_stray_that_others_have_written_to(self):
        def start_stray(stray, _):
            stray.wipe()
            stray.write_as_another_user(1)

        self.assert_nodes_start_on_no_stray(start_stray)

    def test_nodes_start_on_the_only_member_that_is_left_in_the_cluster(self):
        self.start(databases=1, users=1, etcd=",".join(member.url for member in self.members)).wait_healthy()
        for process in self.members + self.cluster.nodes:
            process.kill()
        self.members[0].launch("--force-new-cluster")
        for node in self.cluster.nodes:
            node.start()
        self.cluster.wait_healthy()

    def test_a_names_first_member_hangs_and_a_database_still_fails_over(self):
        self.start(databases=1, users=1, etcd="http://servers.test:2379").wait_healthy()
        self.members[0].pause()
        self.assert_fails_over()


class Directory(OwnNetwork):
    def test_a_names_first_server_hangs_and_the_first_login_still_works(self):
        node, slapd = self.start(databases=1, users=1).nodes[0], Slapd(self, {ANN: "right"})
        slapd.kill()
        openssl(
            *("req", "-x509", "-key", slapd.folder / "ldap.key", "-out", slapd.ca, "-subj", "/CN=servers"),
            *("-addext", "subjectAltName=DNS:servers.test", "-addext", "basicConstraints=CA:FALSE"),
        )
        slapd.url = f"ldap://{self.addresses[-1]}:{slapd.port}"
        slapd.start()
        self.enterContext(socket.create_server((self.addresses[0], slapd.port)))
        set_auth(node, {"ldap": slapd.table(urls=[f"ldap://servers.test:{slapd.port}"])})
        self.cluster.wait_healthy()
        self.cluster.command("user add", ANN, "--external").check_returncode()
        self.assertEqual(login(node, ANN, "right"), "OK")


class Roles(ClusterCase):
    def issue(self, user):
        certificate, key = (self.folder / f"{user}.{ending}" for ending in ("pem", "key"))
        extensions = ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
        signer = ["-CA", self.folder / "ca.pem", "-CAkey", self.folder / "ca.key", *extensions]
        request = ["req", "-x509", "-nodes", "-newkey", "rsa:2048", "-subj", f"/CN={user}"]
        openssl(*request, "-keyout", key, "-out", certificate, *(signer if user != "ca" else []))
        return certificate, key

    def test_a_node_whose_role_forbids_compaction_says_so(self):
        (ca, _), server, client = (self.issue(user) for user in ("ca", "server", "mail"))
        etcd = Etcd(self.folder)
        self.addCleanup(etcd.kill)
        etcd.start()
        etcd.ask("role", "add", "mail")
        etcd.ask("role", "grant-permission", "mail", "--prefix", "readwrite", "/candor/")
        for user in ("root", "mail"):
            etcd.ask("user", "add", f"{user}:password")
            etcd.ask("user", "grant-role", user, user)
        etcd.ask("auth", "enable")
        etcd.kill()
        etcd.url = "https" + etcd.url.removeprefix("http")
        etcd.launch("--client-cert-auth", "--trusted-ca-file", ca, "--cert-file", server[0], "--key-file", server[1])
        tls = {"etcd_ca": ca, "etcd_certificate": client[0], "etcd_key": client[1]}
        node = self.start(databases=1, users=1, etcd=etcd.url, **tls).nodes[0]
        wait_until(lambda: "since its roles do not allow that" in node.logged(), "the warning", 40)
        node.await_logged("--auto-compaction-retention")


class Consent(ClusterCase):
    """`init` only writes files, so none of these hosts is contacted."""

    def init(self, urls, *options):
        out = self.folder / "out"
        shutil.rmtree(out, ignore_errors=True)
        result = candor("init", "a.invalid", "b.invalid", "c.invalid", "--etcd", urls, "--out", out, *options)
        self.assertEqual(out.exists(), result.returncode == 0)
        return result

    def test_init_takes_a_remote_etcd_without_tls_only_when_told(self):
        for urls in ("http://etcd.invalid:2379", "http://127.0.0.1:2379,http://192.0.2.1:2379"):
            self.assertIn("--allow-cleartext-etcd", self.init(urls).stderr)
            self.assertEqual(self.init(urls, "--allow-cleartext-etcd").returncode, 0)
        for urls in ("http://127.0.0.1:2379", "http://[::1]:2379", "http://localhost:2379"):
            self.assertEqual(self.init(urls).returncode, 0)
