"""Sessions and admin requests over verified TLS."""

import contextlib
import http.client
import ssl

from .system import connect


def trusting(ca):
    context = ssl.create_default_context(cafile=ca)
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    return context


def host_of(address):
    return address.rsplit(":", 1)[0]


def connector(context, connect=connect):
    """A `connect` for ports on which TLS comes first."""
    return lambda address, timeout: context.wrap_socket(
        connect(address, timeout), server_hostname=host_of(address)
    )


def shake_hands(session, context, address):
    """For an `Imap` or `Lmtp` whose STARTTLS has been accepted."""
    session.input.close()
    session.socket = context.wrap_socket(session.socket, server_hostname=host_of(address))
    session.input = session.socket.makefile("rb")


def secure_imap(session, context, address):
    session.ok("STARTTLS")
    shake_hands(session, context, address)
    return session


def secure_lmtp(session, context, address):
    session.send(b"STARTTLS\r\n")
    session.expect(220)
    shake_hands(session, context, address)
    session.send(b"LHLO client.test\r\n")
    session.extensions = session.expect(250).splitlines()[1:]
    return session


def request(address, method, path, token, connect, timeout=60):
    """Returns the status and the body."""
    with contextlib.closing(http.client.HTTPConnection(address)) as connection:
        connection.sock = connect(address, timeout)
        connection.request(method, path, headers={"Authorization": f"Bearer {token}"})
        reply = connection.getresponse()
        return reply.status, reply.read()
