"""A mail app gets the certificate that has the name it asks for."""

import ssl
import subprocess
from pathlib import Path

from harness import tls
from harness.case import ClusterCase
from harness.cluster import candor
from harness.imap import Imap
from harness.secure import start_securely
from harness.system import connect, wait_until


class ByName(ClusterCase):
    def issue(self, stem, names):
        """Returns the certificate as a client sees it."""
        file = self.folder / f"{stem}.pem"
        command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=mail".split()
        command += ["-addext", f"subjectAltName={names}", "-out", file, "-keyout", file.with_suffix(".key")]
        subprocess.run(command, check=True, capture_output=True)
        return ssl.PEM_cert_to_DER_cert(file.read_text())

    def test_each_name_has_its_certificate_and_each_is_renewed_alone(self):
        node = start_securely(self, users=1, databases=1).nodes[0]
        # The certificates are compared byte for byte instead.
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE

        def shown(name):
            with context.wrap_socket(connect(node.entry["imaps"], 60), server_hostname=name) as connection:
                return connection.getpeercert(True)

        def is_refused():
            return b'reload_refused{purpose="sni"} 1' in node.http("GET", "/metrics")[1]

        usual = shown(None)
        wild, exact = self.issue("wild", "DNS:*.a.test"), self.issue("exact", "DNS:imap.a.test,DNS:B.test")
        config = Path(node.entry["command"][-1])
        with config.open("a") as file:
            for stem in (self.folder / "wild", self.folder / "exact"):
                file.write(f'\n[[tls.sni]]\ncertificate = "{stem}.pem"\nkey = "{stem}.key"\n')
        node.kill()
        node.start()
        expected = {"pop.a.test": wild, "IMAP.a.test": exact, "b.test": exact}
        expected |= dict.fromkeys([None, "a.test", "x.y.a.test", "localhost"], usual)
        for name, certificate in expected.items():
            self.assertEqual(shown(name), certificate, name)
        imap = tls.secure_imap(Imap(node.entry["imap"]), context, "b.test")
        for session in (imap, tls.secure_lmtp(node.lmtp(), context, "b.test")):
            self.assertEqual(session.socket.getpeercert(True), exact)

        self.issue("wild", "IP:127.0.0.1")
        wait_until(is_refused, "the refusal")
        renewed = self.issue("exact", "DNS:c.test")
        wait_until(lambda: shown("c.test") == renewed, "the renewal")
        self.assertEqual([shown("imap.a.test"), shown("b.test")], [wild, usual])
        imap.ok("NOOP")
        self.assertIn("wild.pem has no DNS name", candor("node", "--config", config, "--check").stderr)
