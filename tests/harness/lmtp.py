"""An LMTP client that hides nothing of the dialogue."""

from .system import awaiting_greeting, connect


def stuffed(message):
    """The message as it goes after DATA, with the final dot."""
    assert message.endswith(b"\r\n")
    return (b"\r\n" + message).replace(b"\r\n.", b"\r\n..")[2:] + b".\r\n"


class LmtpError(Exception):
    def __init__(self, code, text):
        super().__init__(f"{code} {text}")
        self.retryable = 400 <= code < 500


class Lmtp:
    def __init__(self, address, timeout=90, connect=connect):
        self.socket = connect(address, timeout)
        self.input = self.socket.makefile("rb")
        with awaiting_greeting(self.socket):
            self.expect(220)
        self.send(b"LHLO client.test\r\n")
        self.extensions = self.expect(250).splitlines()[1:]

    def close(self):
        self.input.close()
        self.socket.close()

    def send(self, data):
        self.socket.sendall(data)

    def reply(self):
        lines = []
        while True:
            line = self.input.readline()
            if not line.endswith(b"\r\n"):
                raise ConnectionError("closed")
            lines.append(line[4:-2].decode(errors="replace"))
            if line[3:4] != b"-":
                return int(line[:3]), "\n".join(lines)

    def expect(self, wanted):
        code, text = self.reply()
        if code != wanted:
            raise LmtpError(code, text)
        return text

    def code_for(self, line):
        self.send(line + b"\r\n")
        return self.reply()[0]

    def begin(self, user):
        """It waits for the reply to RCPT, so the recipient has been looked up when it returns."""
        self.send(f"MAIL FROM:<sender@client.test>\r\nRCPT TO:<{user}>\r\n".encode())
        for code in (250, 250):
            self.expect(code)
        self.send(b"DATA\r\n")
        self.expect(354)

    def finish(self, message):
        self.send(stuffed(message))
        self.expect(250)

    def deliver(self, user, message):
        self.send(f"MAIL FROM:<sender@client.test>\r\nRCPT TO:<{user}>\r\nDATA\r\n".encode())
        for code in (250, 250, 354):
            self.expect(code)
        self.finish(message)
