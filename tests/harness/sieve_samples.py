"""Scripts and messages, each script to be run on each message."""

REQUIRE = """require ["fileinto", "envelope", "body", "copy", "imap4flags", "variables", "relational",
    "subaddress", "mailbox", "special-use", "comparator-i;ascii-numeric"];
"""
SITE = 'require "fileinto"; if header :is "X-Spam-Flag" "YES" { fileinto "Junk"; }'


def each(*tests):
    """A keyword for each test that holds."""
    return "\n".join(f'if {test} {{ addflag "t{number}"; }}' for number, test in enumerate(tests))


SCRIPTS = [
    each(
        'header :is "subject" "HELLO"',
        'header :is :comparator "i;octet" "subject" "hello"',
        'header :contains ["subject", "from"] ["café", "ADA"]',
        'header :contains "x-missing" ""',
        'header :contains "cc" ""',
        'header :matches "subject" "[*] ?e*"',
        r'header :matches "subject" "*\\**"',
        'header :is "x-folded" "one two"',
        'header :is "x-empty" ""',
        'exists ["from", "list-id"]',
        'not exists "subject"',
        "size :over 2K",
        "size :under 2K",
        'allof (true, not false, anyof (false, exists "cc"))',
    ),
    each(
        'address "from" "ada@client.test"',
        'address :domain :is ["to", "cc"] "other.test"',
        'address :localpart :matches "to" "*+*"',
        'address :user "to" "bob"',
        'address :detail "to" "news"',
        'address :detail :matches "from" "*"',
        'address :all :contains "from" "Lovelace"',
        'address :is "cc" "two@group.test"',
        'envelope "from" "sender@client.test"',
        'envelope :domain "from" "client.test"',
        'envelope :is "from" ""',
        'envelope :detail "to" "lists"',
        'envelope :user :matches "to" "user*"',
    ),
    each(
        'header :value "ge" :comparator "i;ascii-numeric" "x-score" "5"',
        'header :value "lt" :comparator "i;ascii-numeric" "x-score" "10"',
        'header :value "gt" "from" "b"',
        'header :count "eq" :comparator "i;ascii-numeric" "x-score" "2"',
        'address :count "ge" :comparator "i;ascii-numeric" ["to", "cc"] "3"',
        'string :count "eq" :comparator "i;ascii-numeric" ["a", "", "${unset}"] "1"',
        'hasflag :count "ge" :comparator "i;ascii-numeric" "3"',
    ),
    each(
        'body :contains "grüße"',
        'body :raw :contains "Gr=FC"',
        'body :text :contains "secret word"',
        'body :content "text/html" :contains "<b>"',
        'body :text :contains "<b>"',
        'body :text :contains "very bold"',
        'body :content "application" :contains "binary"',
        'body :content "multipart" :contains "prologue"',
        'body :content "message/rfc822" :contains "inner subject"',
        'body :content "text" :contains "inner text"',
        'body :matches "*plain*"',
        'body :contains "hello"',
        'body :contains "the very end"',
    ),
    """if header :matches "list-id" "*<*.*>*" { set :lower :upperfirst "list" "${2}"; fileinto :create "Lists/${list}"; stop; }
    set :length "n" "café${1}"; set :upper "A" "x${N}${ a}"; set :quotewildcard "q" "a*?";
    if string :is "${a}" "X4${ A}" { addflag "n${n}"; }
    if string :matches "a*?" "${q}" { addflag "quoted"; }
    if address :matches "from" "?*@*" { addflag ["${1}-${2}", "${3}${7}"]; }
    if envelope :detail :matches "to" "*" { fileinto :create :copy "${0}"; }""",
    r"""setflag ["\\seen  a", "B"]; addflag "b \\Flagged"; removeflag "A"; addflag "own" "x y";
    if hasflag :contains "own" "Y" { fileinto :flags "${own} \\Answered" "Work"; }
    if hasflag "\\SEEN z" { fileinto :copy "Junk"; } addflag "late";
    if exists "cc" { keep :flags "kept"; } elsif exists "list-id" { keep; }""",
    r"""if mailboxexists ["Work", "inbox"] { addflag "both"; } if mailboxexists ["Work", "None"] { addflag "wrong"; }
    if specialuse_exists "\\Junk" { addflag "junk"; } if specialuse_exists "Work" "\\Junk" { addflag "wrong2"; }
    if exists "cc" { fileinto :specialuse "\\Junk" "Work"; } else { fileinto :specialuse "\\Archive" "Work"; }""",
    """if exists "cc" { discard; } elsif exists "list-id" { discard; fileinto "Work"; fileinto "Work"; }
    else { fileinto "INBOX"; keep; stop; } # a comment
    /* and another */ if header :is "subject" text:
..
.
    { keep; }""",
    'if exists "cc" { fileinto "Missing"; } else { fileinto "Work"; fileinto "Missing"; }',
]

PARTS = """From: =?utf-8?q?Caf=C3=A9?= <cafe+x@client.test>
To: bob@example.test
Subject: =?iso-8859-1?q?caf=E9?= * parts
X-Score: 007
MIME-Version: 1.0
Content-Type: multipart/mixed; boundary=b

The prologue.
--b
Content-Type: text/plain; charset=iso-8859-1
Content-Transfer-Encoding: quoted-printable

Gr=FC=DFe, a secret =
word
--b
Content-Type: text/html

<p>very <b>bold</b></p>
--b
Content-Type: application/octet-stream
Content-Transfer-Encoding: base64

YmluYXJ5IGhlbGxv
--b
Content-Type: message/rfc822

Subject: inner subject

inner text
--b--
"""

# Each is a sender, a detail for the recipient, and a message.
MESSAGES = [
    ("sender@client.test", "", "From: Ada Lovelace <ada@client.test>\nTo: bob@example.test\nSubject: Hello\n\nplain\n"),
    (
        "owner@lists.test",
        "+lists",
        "From: cy@other.test\nTo: Bob <bob+news@example.test>\nList-Id: Rust <RUST.lists.test>\n"
        "Subject: [rust] Re: why\nX-Score: 12\nX-Score: 3\nX-Folded: one\n two\nX-Empty:\n\nhello\n",
    ),
    (
        "",
        "+other",
        'From: "Doe, J" <j@client.test> (comment)\nTo: a@other.test, bob@example.test\n'
        "Cc: Group: one@group.test, two@group.test;\nX-Score: high\n\n" + "filler\n" * 20_000 + "the very end\n",
    ),
    ("sender@client.test", "", PARTS),
    ("spam@bad.test", "", "From: spam@bad.test\nSubject: hello\nX-Spam-Flag: yes\n\nbuy\n"),
]
