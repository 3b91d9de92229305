"""Debian's Dovecot as an ordinary process, to compare with and to move mail from."""

import grp
import os
import pwd
import shutil
import subprocess
import tempfile
from pathlib import Path

from .cluster import PASSWORD
from .imap import Imap
from .system import claim_ports, wait_until

CONFIG = """\
base_dir = {home}/run
state_dir = {home}/state
log_path = /dev/stderr
protocols = imap
listen = 127.0.0.1
{tls}
disable_plaintext_auth = no
default_login_user = {login_user}
default_internal_user = {user}
default_internal_group = {group}
first_valid_uid = 1
mail_location = {location}
mail_fsync = never
mail_max_userip_connections = 0
passdb {{
  driver = passwd-file
  master = yes
  args = {home}/masters
}}
passdb {{
  driver = static
  args = password={password}
}}
userdb {{
  driver = static
  args = uid={user} gid={group} home={home}/users/%u
}}
namespace inbox {{
  inbox = yes
  separator = {separator}
{namespace}
}}
service anvil {{
  chroot =
}}
service imap-login {{
  chroot =
  inet_listener imap {{
    port = {port}
  }}
  inet_listener imaps {{
    port = {tls_port}
  }}
}}
{more}
"""
MASTER, MASTER_PASSWORD = "mover", "the master's key"


class Dovecot:
    """Every user name exists, with the cluster's password. Its log goes to `folder`."""

    def __init__(self, folder, location="sdbox:~/mail", separator="/", namespace="", more="", pair=None):
        """With `pair`, a certificate and its key, it offers STARTTLS, and TLS on the next port."""
        self.settings = {"location": location, "separator": separator, "namespace": namespace, "more": more}
        self.pair = pair
        self.log = folder / "dovecot.log"
        self.port = claim_ports()
        self.address = f"127.0.0.1:{self.port}"
        self.home = None
        self.process = None

    def start(self):
        # Dovecot refuses to keep mail as root, and another user can't enter the test's folder.
        is_root = os.getuid() == 0
        user = pwd.getpwnam("dovecot") if is_root else pwd.getpwuid(os.getuid())
        self.home = Path(tempfile.mkdtemp(prefix="dovecot-", dir="/tmp"))
        self.home.chmod(0o755)
        (self.home / "users").mkdir()
        os.chown(self.home / "users", user.pw_uid, user.pw_gid)
        self.user = user
        (self.home / "masters").write_text(f"{MASTER}:{{PLAIN}}{MASTER_PASSWORD}\n")
        config = self.home / "dovecot.conf"
        config.write_text(
            CONFIG.format(
                home=self.home,
                port=self.port,
                tls="ssl_cert = <{}\nssl_key = <{}".format(*self.pair) if self.pair else "ssl = no",
                tls_port=self.port + 1 if self.pair else 0,
                **self.settings,
                password=PASSWORD,
                user=user.pw_name,
                group=grp.getgrgid(user.pw_gid).gr_name,
                login_user="dovenull" if is_root else user.pw_name,
            )
        )
        command = [shutil.which("dovecot") or "/usr/sbin/dovecot", "-F", "-c", config]
        with open(self.log, "ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)
        wait_until(self.answers, "Dovecot to start")
        return self

    def answers(self):
        assert self.process.poll() is None, self.log.read_text()[-1000:]
        try:
            self.imap().close()
        except OSError:
            return False
        return True

    def imap(self, user=None, **options):
        session = Imap(self.address, **options)
        if user:
            session.ok(f'LOGIN "{user}" "{PASSWORD}"')
        return session

    def adopt(self, user):
        """Makes Dovecot the owner of what has been put in the user's home."""
        home = self.home / "users" / user
        for path in [home, *home.rglob("*")]:
            os.chown(path, self.user.pw_uid, self.user.pw_gid)

    def destroy(self):
        if self.process:
            self.process.terminate()
            self.process.wait(30)
        if self.home:
            shutil.rmtree(self.home, ignore_errors=True)
