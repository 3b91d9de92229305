"""Those who vouch for users: a real slapd, and an OAuth issuer that signs with openssl."""

import base64
import http.server
import json
import ssl
import subprocess
import threading
import time

from .system import claim_ports, connect, wait_until

BASE, MANAGER, MANAGER_PASSWORD = "dc=example,dc=test", "cn=manager,dc=example,dc=test", "manage"
SLAPD_SETTINGS = """
include /etc/ldap/schema/core.schema
include /etc/ldap/schema/cosine.schema
include /etc/ldap/schema/inetorgperson.schema
modulepath /usr/lib/ldap
moduleload back_mdb
TLSCertificateFile {certificate}
TLSCertificateKeyFile {key}
# A name with an empty password then binds, as nobody. Active Directory does so too.
allow bind_anon_dn
database mdb
security tls=1
suffix {base}
rootdn {manager}
rootpw {password}
directory {folder}
"""


def openssl(*arguments, input=None):
    return subprocess.run(["openssl", *map(str, arguments)], input=input, capture_output=True, check=True).stdout


def self_signed(folder, name):
    """Returns the files of a certificate for 127.0.0.1, and of its key."""
    certificate, key = folder / f"{name}.pem", folder / f"{name}.key"
    openssl("req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", f"/CN={name}",
            "-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE",
            "-out", certificate, "-keyout", key)
    return certificate, key


def ldif(user, password):
    return f"dn: cn={user},{BASE}\nobjectClass: inetOrgPerson\nsn: x\nmail: {user}\nuserPassword: {password}\n"


class Slapd:
    """It answers only over TLS: by STARTTLS at `url`, or from the first byte at `secure_url`."""

    def __init__(self, case, passwords):
        self.folder = case.folder / "slapd"
        self.folder.mkdir()
        self.ca, key = self_signed(self.folder, "ldap")
        self.port = claim_ports()
        self.url, self.secure_url = f"ldap://127.0.0.1:{self.port}", f"ldaps://127.0.0.1:{self.port + 1}"
        self.settings = self.folder / "slapd.conf"
        self.settings.write_text(SLAPD_SETTINGS.format(
            certificate=self.ca, key=key, base=BASE, manager=MANAGER, password=MANAGER_PASSWORD, folder=self.folder))
        entries = [f"dn: {BASE}\nobjectClass: domain\n"]
        entries += [ldif(user, password) for user, password in passwords.items()]
        subprocess.run(["/usr/sbin/slapadd", "-f", self.settings], input="\n".join(entries), text=True, check=True)
        self.start()
        case.addCleanup(self.kill)

    def table(self, **changes):
        """For `[auth.ldap]`."""
        return {"urls": [self.url], "ca": str(self.ca), "base": BASE, "bind_dn": MANAGER,
                "bind_password": MANAGER_PASSWORD, **changes}

    def start(self):
        command = ["/usr/sbin/slapd", "-d0", "-f", self.settings, "-h", f"{self.url} {self.secure_url}"]
        self.process = subprocess.Popen(command)
        wait_until(self.listens, "slapd")

    def listens(self):
        try:
            return not connect(f"127.0.0.1:{self.port + 1}", 1).close()
        except OSError:
            return False

    def kill(self):
        self.process.kill()
        self.process.wait()

    def add(self, user, password):
        command = ["ldapadd", "-x", "-H", self.secure_url, "-D", MANAGER, "-w", MANAGER_PASSWORD]
        subprocess.run(command, input=ldif(user, password), text=True, env={"LDAPTLS_CACERT": str(self.ca)}, check=True)

    def delete(self, user):
        command = ["ldapdelete", "-x", "-H", self.secure_url, "-D", MANAGER, "-w", MANAGER_PASSWORD, f"cn={user},{BASE}"]
        subprocess.run(command, env={"LDAPTLS_CACERT": str(self.ca)}, check=True)

    def set_password(self, user, password):
        command = ["ldappasswd", "-x", "-H", self.secure_url, "-D", MANAGER, "-w", MANAGER_PASSWORD]
        command += ["-s", password, f"cn={user},{BASE}"]
        subprocess.run(command, env={"LDAPTLS_CACERT": str(self.ca)}, check=True)


def url_safe(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Key:
    """For RS256 or ES256."""

    def __init__(self, folder, name, algorithm="RS256"):
        self.file, self.name, self.algorithm = folder / f"{name}.signing-key", name, algorithm
        if algorithm == "RS256":
            openssl("genrsa", "-out", self.file, 2048)
            modulus = openssl("rsa", "-in", self.file, "-noout", "-modulus").decode().split("=")[1]
            self.public = {"kty": "RSA", "n": url_safe(bytes.fromhex(modulus)), "e": "AQAB"}
        else:
            openssl("ecparam", "-name", "prime256v1", "-genkey", "-out", self.file)
            point = openssl("ec", "-in", self.file, "-pubout", "-outform", "DER")[-64:]
            self.public = {"kty": "EC", "crv": "P-256", "x": url_safe(point[:32]), "y": url_safe(point[32:])}
        self.public |= {"kid": name, "alg": algorithm, "use": "sig"}

    def token(self, user, header={}, **claims):
        header = {"alg": self.algorithm, "kid": self.name, **header}
        claims = {"iss": Issuer.NAME, "aud": "mail", "exp": int(time.time()) + 600, "email": user, **claims}
        message = ".".join(url_safe(json.dumps(part).encode()) for part in (header, claims))
        signature = openssl("dgst", "-sha256", "-sign", self.file, input=message.encode())
        if self.algorithm == "ES256":
            # From two integers in DER to two of 32 bytes.
            first_end = 4 + signature[3]
            signature = b"".join(it[-32:].rjust(32, b"\0") for it in (signature[4:first_end], signature[first_end + 2:]))
        return f"{message}.{url_safe(signature)}"


class Issuer:
    """Serves the public halves of `keys` over HTTPS, or an error while that is None."""

    NAME = "https://login.example.test"

    def __init__(self, case, keys):
        self.keys, issuer = keys, self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                body = json.dumps({"keys": [key.public for key in issuer.keys or []]}).encode()
                self.send_response(503 if issuer.keys is None else 200)
                self.send_header("Content-Length", len(body))
                self.end_headers()
                self.wfile.write(body)

        ca, key = self_signed(case.folder, "issuer")
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(ca, key)
        server = http.server.HTTPServer(("127.0.0.1", 0), Handler)
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"https://127.0.0.1:{server.server_port}/keys"
        self.table = {"issuer": self.NAME, "audience": "mail", "keys_url": url, "ca": str(ca)}
