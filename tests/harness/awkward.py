"""Messages that mail servers tend to describe differently."""

import base64
import random

NOISE = random.Random(3).randbytes(700)


def crlf(text):
    return (text.encode() if isinstance(text, str) else text).replace(b"\n", b"\r\n")


def headed(*fields):
    return crlf("\n".join(fields) + "\n\nbody\n")


def typed(value, *fields, body="body\n"):
    head = "\n".join(["MIME-Version: 1.0", f"Content-Type: {value}", *fields])
    return crlf(head + "\n\n") + (crlf(body) if isinstance(body, str) else body)


def encoded(encoding, body):
    return typed("application/octet-stream", f"Content-Transfer-Encoding: {encoding}", body=body)


def multipart(*parts, subtype="mixed", boundary="b", end="--\r\n"):
    mark = f"--{boundary}".encode()
    body = b"".join(mark + b"\r\n" + part + b"\r\n" for part in parts) + mark + end.encode()
    return typed(f'multipart/{subtype}; boundary="{boundary}"', body=b"preamble\r\n" + body)


def enclosing(message, subtype="rfc822"):
    return typed(f"message/{subtype}", "Subject: outer", body=message)


def nested(depth):
    inner = nested(depth - 1) if depth > 1 else TEXT
    return multipart(inner, boundary=f"level{depth}.")


TEXT = typed("text/plain")
HTML = typed("text/html; charset=utf-8", body="<p>Grüße</p>")
LETTER = headed("From: Ada <ada@a.test>", "To: bob@b.test", "Subject: inner")
BASE64 = encoded("base64", base64.encodebytes(NOISE).decode())
QUOTED = encoded("Quoted-Printable", "caf=C3=A9 =\nsoft  \nnul=00=3d\ttab\n")
MIXED = "multipart/mixed; boundary=b"

MESSAGES = {
    # Envelopes.
    "every envelope field": headed(
        "Date: Tue, 2 Jan 2024 10:00:00 +0100 (CET)",
        "Subject: all",
        *(f"{name}: {name} <x@{name}.test>" for name in "From Sender Reply-To To Cc Bcc".split()),
        "In-Reply-To: <a@b> <c@d>",
        "Message-ID: <e@f>",
    ),
    "empty fields": headed("Date:", "Subject:", "From:", "To: ", "Message-ID:"),
    "empty sender": headed("From: a@b", "Sender:", "Reply-To: "),
    "repeated fields": headed("Subject: one", "To: a@b", "Subject: two", "To: c@d", "Date: 1", "Date: 2"),
    "folded fields": headed("Subject: one", " two", "\tthree  four", "To: a@b,", "\tc@d", "Date: a", "  b"),
    "folded after the colon": headed("Subject:", " later", "Message-ID:", "\t<a@b>"),
    "blanks around values": headed("Subject:   padded   ", "Message-ID:  <a@b> ", "Date:\tsoon"),
    "quotes and backslashes": headed(r'Subject: "a" \b', r'From: "A \"B\" \\ C" <a@b>'),
    "encoded words": headed("Subject: =?utf-8?q?a?= =?utf-8?b?Yg==?=", "From: =?utf-8?q?A_B?= <a@b>"),
    "groups": headed("To: Friends: a@b, C <c@d>;, e@f", "Cc: undisclosed-recipients:;"),
    "unclosed group": headed("To: Friends: a@b, c@d"),
    "quoted group name": headed('To: "A, B": a@b;, Two words: ;'),
    "routes": headed("To: A <@one.test,@two.test:a@b>, <@one.test:c@d>"),
    "comments": headed("From: a@b (Ada)", "To: (x) C (y) <c@d> (z), e(x)@(y)f"),
    "quoted mailboxes": headed('To: "a b"@c, D <"e@f"@g>'),
    "address literal": headed("To: a@[127.0.0.1], B <b@[IPv6:::1]>"),
    "words run together": headed('To: a"b"c <d@e>'),
    "no domain": headed("From: root", "To: Name <local>, other (Comment)"),
    "no mailbox": headed("From: <>", "Cc: Only A Name"),
    "host without a mailbox": headed("To: Name <@host>"),
    "dots in names": headed("From: A. B. Cee <a.b@c.d>", "To: a.@b, .c@d"),
    "empty list members": headed("To: a@b,, c@d,"),
    "8-bit header": headed("Subject: Grüße", "From: Jürgen <jürgen@bücher.test>"),
    "Latin-1 header": crlf(b"Subject: Gr\xfc\xdfe\nFrom: J\xfcrgen <j@b>\n\nbody\n"),
    "many recipients": headed("To: " + ",\n ".join(f"P {n} <p{n}@b.test>" for n in range(500))),
    # Headers and line breaks.
    "line without a colon": headed("Subject: a", "no colon here", "To: a@b"),
    "mbox line": headed("From a@b Tue Jan  2 10:00:00 2024", "Subject: a"),
    "blank before the colon": headed("Subject : a", "To\t: a@b"),
    "starts with a continuation": headed(" stray", "Subject: a"),
    "odd case": headed("sUBJECT: a", "CONTENT-type: TEXT/Html; CharSet=UTF-8", "mime-version: 1.0"),
    "no body": crlf("Subject: a\nTo: a@b\n"),
    "empty body": crlf("Subject: a\n\n"),
    "no header": crlf("\nbody\n"),
    "only a line break": crlf("\n"),
    "header without a final line break": b"To: a@b\r\nSubject: a",
    "no final line break": crlf("Subject: a\n\none\ntwo"),
    "bare LF": b"Subject: a\n b\nTo: a@b\n\none\ntwo\n",
    "bare LF in parts": multipart(TEXT, BASE64, enclosing(LETTER)).replace(b"\r\n", b"\n"),
    "mixed line breaks": b"Subject: a\r\nTo: a@b\n\r\none\rtwo\n\r\nthree\r\n",
    "CR before a line break": b"Subject: a\r\n\r\none\r\r\n",
    "NUL in the body": crlf("Subject: a\n\none\0two\n"),
    "NUL in the header": headed("Subject: a\0b", "X-Other: \0"),
    "huge header": headed(*(f"X-Filler-{n}: {'x' * 70}" for n in range(4000)), "Subject: last"),
    "huge field": headed("X-Long: start", *[" " + "y" * 70] * 3000, "Subject: after"),
    "long subject": headed("Subject: " + "word " * 1500 + "end"),
    "long line": crlf("Subject: a\n\n" + "z" * 200_000 + "\n"),
    # Content fields.
    "every content field": typed(
        "image/png; name=a.png",
        "Content-ID: <id@b>",
        "Content-Description: a picture",
        "Content-Transfer-Encoding: 8BIT",
        "Content-MD5: Q2hlY2sgSW50ZWdyaXR5IQ==",
        'Content-Disposition: attachment; filename="a b.png"; size=4',
        "Content-Language: en, de-CH (Swiss)",
        "Content-Location: http://a.test/b",
    ),
    "type without MIME-Version": headed("Content-Type: text/html", "Content-Language: en"),
    "disposition alone": headed("Content-Disposition: inline"),
    "comments in the type": typed("(a) text (b) / (c) plain (d); (e) charset = (f) utf-8 (g)"),
    "odd parameters": typed(r'text/plain; a=""; b="x\"y;z"; a=2;'),
    "repeated type": typed("text/html", "Content-Type: image/png"),
    "type without a subtype": typed("text"),
    "RFC 2231 continuations": typed('a/b; name*1="two"; name*0="one "; x=y'),
    "RFC 2231 charset": typed("a/b", "Content-Disposition: inline; filename*=utf-8'de'Gr%C3%BC"),
    "RFC 2231 encoded continuations": typed("a/b; n*0*=utf-8''%C3; n*1*=%BC; n*2=z"),
    "RFC 2231 of both kinds": typed("a/b; n*0=a; n*1=b; o*=''c"),
    "RFC 2231 with a gap": typed("a/b; n*0=a; n*2=c"),
    # Parts.
    "alternative inside mixed": multipart(multipart(TEXT, HTML, subtype="alternative", boundary="c"), BASE64),
    "multipart with extension data": typed(
        MIXED + "; x=y",
        "Content-Disposition: inline",
        "Content-Language: en",
        "Content-Location: here",
        body="--b\n\none\n--b--\nepilogue\n",
    ),
    "no boundary parameter": typed("multipart/mixed", body="--b\n\none\n--b--\n"),
    "boundary never used": typed(MIXED),
    "only the last boundary": typed(MIXED, body="--b--\n"),
    "no last boundary": typed(MIXED, body="--b\n\none\n--b\n\ntwo\n"),
    "ends at a boundary": multipart(TEXT, end="\r\n"),
    "last boundary without a line break": multipart(TEXT, HTML, end="--"),
    "inner multipart left open": multipart(typed("multipart/mixed; boundary=c", body="--c\n\none"), TEXT),
    "boundary is a prefix": multipart(multipart(TEXT, HTML, boundary="bb"), TEXT),
    "outer boundary is longer": multipart(multipart(TEXT, HTML), TEXT, boundary="bb"),
    "same boundary twice": multipart(multipart(TEXT, HTML), TEXT),
    "text after a boundary": typed(MIXED, body="--b  \n\none\n--b junk\n\ntwo\n--b-- junk\n"),
    "boundary after the last": typed(MIXED, body="--b\n\none\n--b--\n--b\n\ntwo\n"),
    "boundary with odd characters": multipart(TEXT, boundary="=_a b:(c)?"),
    "empty parts": typed(MIXED, body="--b\n--b\n\n--b\n\n\n--b--\n"),
    "part with only a header": typed(MIXED, body="--b\nContent-Type: a/b\n\n--b\nContent-Type: c/d\n--b--\n"),
    "digest": multipart(b"\r\n" + LETTER, TEXT, b"\r\n" + multipart(TEXT, boundary="c"), subtype="digest"),
    "enclosed message": multipart(TEXT, enclosing(LETTER)),
    "enclosed multipart": multipart(enclosing(multipart(QUOTED, BASE64, boundary="c")), HTML),
    "message at the top": enclosing(LETTER),
    "multipart message at the top": enclosing(multipart(TEXT, HTML)),
    "message in a message": multipart(enclosing(enclosing(LETTER))),
    "enclosed header cut by a boundary": multipart(enclosing(b"Subject: cut")),
    "empty enclosed message": enclosing(b""),
    "message/global": multipart(TEXT, enclosing(headed("Subject: Grüße"), "global")),
    "delivery report": multipart(TEXT, enclosing(crlf("Status: 5.1.1\n"), "delivery-status"), subtype="report"),
    "deep": nested(20),
    "wide": multipart(*[TEXT] * 120),
    # Transfer encodings.
    "base64": BASE64,
    "long base64": encoded("BASE64", base64.encodebytes(NOISE * 2000).decode()),
    "empty base64": encoded("base64", ""),
    "base64 with blanks": encoded("base64", " aGVs\tbG8g\n\nd29y bGQ=\n"),
    "base64 padded midway": encoded("base64", "YQ==\nYg==\n"),
    "base64 with junk": encoded("base64", "aGVs!bG8=\n"),
    "quoted-printable": QUOTED,
    "quoted-printable ending softly": multipart(encoded("quoted-printable", "one=\n")),
    "quoted-printable with flaws": encoded("quoted-printable", "a=zz b=4\n"),
    "unknown encoding": multipart(encoded("x-uuencode", "begin\n"), TEXT),
}
