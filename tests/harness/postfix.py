"""A Postfix of the test's own, which hands all mail for example.test to the nodes over LMTP."""

import re
import shutil
import smtplib
import subprocess
import tempfile
from pathlib import Path

from .system import claim_ports, wait_until

MASTER = "/usr/lib/postfix/sbin/master"
QUEUES = ("incoming", "active", "deferred")
OTHER_FOLDERS = "bounce corrupt defer flush hold private public saved trace data".split()
# No name is looked up, and no mail leaves. Retries come after a second, not after minutes.
SETTINGS = """
compatibility_level = 3.6
queue_directory = {spool}
data_directory = {spool}/data
maillog_file = {spool}/log
maillog_file_prefixes = {spool}
myhostname = relay.client.test
mydestination =
alias_maps =
inet_interfaces = 127.0.0.1
inet_protocols = ipv4
mynetworks = 127.0.0.0/8
smtpd_peername_lookup = no
lmtp_dns_support_level = disabled
default_transport = error
local_header_rewrite_clients =
message_size_limit = 40000000
in_flow_delay = 0s
recipient_delimiter = +
virtual_mailbox_domains = example.test
virtual_transport = lmtp:inet:{nodes}
minimal_backoff_time = 1s
maximal_backoff_time = 1s
queue_run_delay = 1s
"""
SERVICES = """
{address} inet n - n - - smtpd
cleanup unix n - n - 0 cleanup
qmgr unix n - n 1 1 qmgr
tlsmgr unix - - n - 1 tlsmgr
rewrite unix - - n - - trivial-rewrite
bounce unix - - n - 0 bounce
defer unix - - n - 0 bounce
trace unix - - n - 0 bounce
verify unix - - n - 1 verify
flush unix n - n - 0 flush
proxymap unix - - n - - proxymap
error unix - - n - - error
retry unix - - n - - error
lmtp unix - - n - - lmtp
scache unix - - n - 1 scache
postlog unix-dgram n - n - 1 postlogd
"""


class Postfix:
    def __init__(self, case, nodes, ca_file=None, **settings):
        """It tries the nodes in their order. With `ca_file`, it insists on verified TLS."""
        # Not in the test's folder, which Postfix's own user cannot enter.
        self.spool = Path(tempfile.mkdtemp(prefix="candor-postfix-"))
        self.spool.chmod(0o755)
        case.addCleanup(shutil.rmtree, self.spool)
        self.port = claim_ports()
        if ca_file:
            settings |= {
                "lmtp_tls_CAfile": shutil.copyfile(ca_file, self.spool / "ca.pem"),
                "lmtp_tls_security_level": "secure",
                "lmtp_tls_secure_cert_match": "localhost",
                "lmtp_tls_loglevel": 1,
            }
        self.configure(nodes, settings)
        # -d keeps it in the test's session. When it ends, it ends its whole process group.
        self.process = subprocess.Popen([MASTER, "-d", "-c", self.spool / "etc"], process_group=0)
        case.addCleanup(self.stop, case.folder / "postfix.log")
        wait_until(lambda: "daemon started" in self.log(), lambda: f"Postfix: {self.log()}")

    def configure(self, nodes, settings):
        for name in (*QUEUES, *OTHER_FOLDERS):
            (self.spool / name).mkdir(0o700)
            shutil.chown(self.spool / name, "postfix")
        for name in ("pid", "etc"):
            (self.spool / name).mkdir()
        (self.spool / "log").touch()
        addresses = ",".join(node.entry["lmtp"] for node in nodes)
        text = SETTINGS.format(spool=self.spool, nodes=addresses)
        text += "".join(f"{name} = {value}\n" for name, value in settings.items())
        (self.spool / "etc/main.cf").write_text(text)
        (self.spool / "etc/master.cf").write_text(SERVICES.format(address=f"127.0.0.1:{self.port}"))

    def stop(self, keep_log_as):
        self.process.terminate()
        self.process.wait(30)
        keep_log_as.write_text(self.log())

    def log(self):
        return (self.spool / "log").read_text(errors="replace")

    def send(self, sender, recipients, message):
        """Returns the message's id in the queue."""
        with smtplib.SMTP("127.0.0.1", self.port, "client.test", timeout=90) as smtp:
            smtp.ehlo()
            replies = [smtp.mail(sender, ["BODY=8BITMIME"]), *map(smtp.rcpt, recipients)]
            replies.append(smtp.data(message))
        assert {code for code, _ in replies} == {250}, replies
        return replies[-1][1].decode().split()[-1]

    def await_empty_queue(self):
        def queued():
            log = self.log()
            return log.count(": message-id=") - log.count(": removed\n")

        def empty():
            files = (path for name in QUEUES for path in (self.spool / name).rglob("*"))
            return not any(path.is_file() for path in files) and not queued()

        wait_until(empty, lambda: f"{queued()} in the queue: {self.log()[-2000:]}", 120, pause=0.2)

    def outcomes(self, status):
        """(queue id, recipient, relay) of each attempt that was sent, deferred or bounced."""
        return re.findall(rf"(\w+): to=<(.*?)>, relay=(.*?), .* status={status} ", self.log())

    def unanswered(self):
        """A queue id for each final dot to which Postfix never got all its replies."""
        return re.findall(r"\]: (\w+): .*message may be sent more than once", self.log())
