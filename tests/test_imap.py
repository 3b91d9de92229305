"""Each IMAP command, by sequence number and by UID."""

from harness import mail
from harness.case import ClusterCase
from harness.cluster import PASSWORD, address
from harness.imap import numbers_in
from harness.system import in_parallel

USER = address(0)
TWO_PARTS = (
    b"Subject: parts\r\nContent-Type: multipart/mixed; boundary=b\r\n\r\n"
    b"--b\r\nContent-Type: text/plain\r\n\r\nhello\r\n"
    b"--b\r\nContent-Type: application/pdf\r\nContent-Transfer-Encoding: base64\r\n\r\nUERG\r\n"
    b"--b--\r\n"
)


class Imap(ClusterCase):
    """INBOX has the UIDs 2 to 5, so that no UID equals its sequence number."""

    def setUp(self):
        super().setUp()
        self.start()
        self.imap = self.cluster.nodes[0].imap(USER)
        self.other = self.cluster.nodes[1].imap(USER)
        self.sent = {uid: mail.message(f"number{uid}", uid * 1000) for uid in range(1, 6)}
        for uid, message in self.sent.items():
            self.assertEqual(self.imap.ok("APPEND INBOX", message).code("APPENDUID")[1], str(uid))
        for command in ("SELECT INBOX", r"STORE 1 +FLAGS (\Deleted)", "EXPUNGE"):
            self.imap.ok(command)
        del self.sent[1]

    def search(self, command):
        [line] = self.imap.ok(command).parsed("SEARCH")
        return sorted(map(int, line[1:]))

    def flags(self, folder="INBOX"):
        """As another node has them."""
        self.other.ok(f"EXAMINE {folder}")
        fetched = self.other.ok("UID FETCH 1:* FLAGS").fetched()
        return {int(items["UID"]): set(items["FLAGS"]) - {"\\Recent"} for items in fetched}

    def test_capability_login_and_logout(self):
        session = self.cluster.nodes[2].imap()
        self.assertTrue(session.greeting.startswith(b"* OK"))
        self.assertIn("IMAP4rev1", session.ok("CAPABILITY").parsed("CAPABILITY")[0])
        self.assertIn(session.run("SELECT INBOX").status, ("BAD", "NO"))
        for credentials in (f"{USER} wrong", f"nobody@example.test {PASSWORD}"):
            reply = session.run(f"LOGIN {credentials}")
            self.assertEqual(reply.status, "NO")
            self.assertNotIn("UNAVAILABLE", reply.text)
        session.ok(f"LOGIN {address(1)}", PASSWORD.encode())
        self.assertLess({"UIDPLUS", "MOVE"}, set(session.ok("CAPABILITY").parsed("CAPABILITY")[0]))
        self.assertEqual(session.bodies(), {})
        self.assertTrue(session.ok("LOGOUT").lines("BYE"))
        self.assertRaises(ConnectionError, session.line)

    def test_create_and_list(self):
        def listed(pattern):
            names = [line[3] for line in self.other.ok(f'LIST "" {pattern}').parsed("LIST")]
            return {name.decode() if isinstance(name, bytes) else name for name in names}

        before = listed("*")
        self.assertIn("INBOX", before)
        separator = self.imap.ok('LIST "" ""').parsed("LIST")[0][2].decode()
        child = f"Work{separator}Old plans"
        self.imap.ok("CREATE Work")
        self.imap.ok(f'CREATE "{child}"')
        self.assertEqual(listed("*"), before | {"Work", child})
        self.assertEqual(listed("%"), before | {"Work"})
        for command in ("CREATE Work", "CREATE inbox", "SELECT Missing", "STATUS Missing (UNSEEN)"):
            self.assertEqual(self.imap.run(command).status, "NO", command)

    def test_select_examine_and_status(self):
        self.imap.ok(r"STORE 1 +FLAGS (\Seen)")
        status = self.other.status("INBOX")
        self.assertEqual([status[name] for name in ("MESSAGES", "UIDNEXT", "UNSEEN")], [4, 6, 3])
        for command, mode in (("SELECT inbox", "READ-WRITE"), ("EXAMINE INBOX", "READ-ONLY")):
            reply = self.other.ok(command)
            self.assertEqual(reply.parsed("EXISTS"), [["4", "EXISTS"]])
            self.assertEqual(reply.code("UIDNEXT"), ["6"])
            self.assertEqual(reply.code("UIDVALIDITY"), [str(status["UIDVALIDITY"])])
            self.assertTrue(reply.lines("FLAGS"))
            reply.code(mode)
        self.other.ok("FETCH 2 BODY[]")
        self.other.run(r"STORE 2 +FLAGS (\Deleted)")
        self.assertEqual(self.flags()[3], set())

    def test_append_keeps_flags_date_and_bytes(self):
        reply = self.imap.ok(r'APPEND INBOX (\Seen $Work) "05-Mar-2020 10:00:00 +0000"', TWO_PARTS)
        validity = self.other.status("INBOX")["UIDVALIDITY"]
        self.assertEqual(reply.code("APPENDUID"), [str(validity), "6"])
        self.assertEqual(self.flags()[6], {"\\Seen", "$Work"})
        [items] = self.other.ok("UID FETCH 6 (INTERNALDATE BODY[])").fetched()
        self.assertEqual(items["INTERNALDATE"].lstrip(b" 0"), b"5-Mar-2020 10:00:00 +0000")
        self.assertEqual(items["BODY[]"], TWO_PARTS)
        self.imap.run("APPEND Missing", TWO_PARTS).code("TRYCREATE")

    def test_fetch(self):
        for command in ("FETCH 2:3", "UID FETCH 3,4,99"):
            fetched = self.imap.ok(f"{command} (UID RFC822.SIZE ENVELOPE BODY.PEEK[])").fetched()
            self.assertEqual([(items["#"], items["UID"]) for items in fetched], [(2, "3"), (3, "4")])
            self.assertEqual(fetched[0]["BODY[]"], self.sent[3])
            self.assertEqual(int(fetched[0]["RFC822.SIZE"]), len(self.sent[3]))
            sender = [[b"Ada", None, b"ada", b"client.test"]]
            self.assertEqual(fetched[0]["ENVELOPE"][1:3], [b"number3", sender])

        self.imap.ok("APPEND INBOX", TWO_PARTS)
        header, text = TWO_PARTS.split(b"\r\n\r\n", 1)
        for section, wanted in {
            "[HEADER]": header + b"\r\n\r\n",
            "[HEADER.FIELDS (SUBJECT)]": b"Subject: parts\r\n\r\n",
            "[TEXT]": text,
            "[1]": b"hello",
            "[2]": b"UERG",
            "[1.MIME]": b"Content-Type: text/plain\r\n\r\n",
            "[]<9.5>": b"parts",
        }.items():
            [items] = self.imap.ok(f"UID FETCH 6 BODY.PEEK{section}").fetched()
            self.assertEqual(items["BODY" + section.replace(".5>", ">")], wanted)
        structure = self.imap.ok("FETCH * BODYSTRUCTURE").fetched()[0]["BODYSTRUCTURE"]
        kinds = [structure[0][1], structure[1][1], structure[2]]
        self.assertEqual([kind.lower() for kind in kinds], [b"plain", b"pdf", b"mixed"])
        self.assertEqual(self.flags()[6], set())
        self.imap.ok("UID FETCH 6 BODY[]")
        self.assertEqual(self.flags()[6], {"\\Seen"})

    def test_store(self):
        [items] = self.imap.ok(r"STORE 1 +FLAGS (\Flagged $Work)").fetched()
        self.assertLessEqual({"\\Flagged", "$Work"}, set(items["FLAGS"]))
        self.assertEqual(self.imap.ok("STORE 2:3 +FLAGS.SILENT (one two)").fetched(), [])
        self.assertEqual(self.imap.ok("UID STORE 3 -FLAGS (one)").fetched()[0]["UID"], "3")
        self.imap.ok(r"UID STORE 4 FLAGS (\Draft)")
        wanted = {2: {"\\Flagged", "$Work"}, 3: {"two"}, 4: {"\\Draft"}, 5: set()}
        self.assertEqual(self.flags(), wanted)

    def test_search(self):
        self.imap.ok(r"UID STORE 3:4 +FLAGS (\Seen $Work)")
        for keys, uids in {
            "ALL": [2, 3, 4, 5],
            "UNSEEN": [2, 5],
            "KEYWORD $Work": [3, 4],
            "1:2": [2, 3],
            "UID 4:*": [4, 5],
            "SUBJECT NUMBER3": [3],
            "HEADER Subject number5": [5],
            "FROM ada LARGER 3500": [4, 5],
            "OR SMALLER 2500 (SEEN NOT UID 3)": [2, 4],
            "SENTON 2-Jan-2024 SINCE 1-Jan-2020": [2, 3, 4, 5],
            "BEFORE 1-Jan-2020": [],
            f'BODY "{self.sent[4].splitlines()[-2].decode()}"': [4],
            "TEXT nowhere-at-all": [],
        }.items():
            with self.subTest(keys):
                self.assertEqual(self.search(f"UID SEARCH {keys}"), uids)
                self.assertEqual(self.search(f"SEARCH {keys}"), [uid - 1 for uid in uids])

    def transfer(self, verb):
        self.imap.run(f"{verb} 1 Archive").code("TRYCREATE")
        self.imap.ok("CREATE Archive")
        self.imap.ok("UID STORE 2 +FLAGS ($Work)")
        for command, old, new in ((f"{verb} 1:2", [2, 3], [1, 2]), (f"UID {verb} 5", [5], [3])):
            validity, *sets = self.imap.ok(f"{command} Archive").code("COPYUID")
            self.assertEqual(int(validity), self.other.status("Archive")["UIDVALIDITY"])
            self.assertEqual(list(map(numbers_in, sets)), [old, new])
        self.assertEqual(self.flags("Archive"), {1: {"$Work"}, 2: set(), 3: set()})

    def test_copy_outlives_its_original(self):
        self.transfer("COPY")
        self.assertEqual(self.other.bodies(), self.sent)
        self.imap.ok(r"STORE 1:* +FLAGS (\Deleted)")
        self.imap.ok("EXPUNGE")
        for number in range(20):
            self.imap.ok("APPEND INBOX", mail.message(f"reuses the space {number}", 5000))
        self.assertEqual(list(self.other.bodies("Archive").values()), [self.sent[u] for u in (2, 3, 5)])

    def test_move(self):
        self.transfer("MOVE")
        self.assertEqual(self.search("UID SEARCH 1"), [4])
        self.assertEqual(self.other.bodies(), {4: self.sent[4]})
        self.assertEqual(list(self.other.bodies("Archive").values()), [self.sent[u] for u in (2, 3, 5)])

    def test_racing_moves_put_a_message_in_one_folder(self):
        sessions = {f"From{node.id}": node.imap(USER) for node in self.cluster.nodes}
        for folder, session in sessions.items():
            session.ok(f"CREATE {folder}")
            session.ok("SELECT INBOX")
        for uid in self.sent:
            in_parallel(lambda folder: sessions[folder].run(f"UID MOVE {uid} {folder}"), sessions)
        found = [body for folder in sessions for body in self.other.bodies(folder).values()]
        self.assertEqual(sorted(found), sorted(self.sent.values()))
        self.assertEqual(self.other.bodies(), {})

    def test_expunge_never_frees_a_uid(self):
        self.imap.ok(r"UID STORE 3,5 +FLAGS (\Deleted)")
        self.assertEqual(self.imap.ok("UID EXPUNGE 2:3").parsed("EXPUNGE"), [["2", "EXPUNGE"]])
        self.assertEqual(list(self.flags()), [2, 4, 5])
        self.assertEqual(self.imap.ok("EXPUNGE").parsed("EXPUNGE"), [["3", "EXPUNGE"]])
        self.assertEqual(self.imap.ok("APPEND INBOX", TWO_PARTS).code("APPENDUID")[1], "6")
        self.assertEqual(list(self.flags()), [2, 4, 6])

    def test_noop_reports_what_happened_on_other_nodes(self):
        self.cluster.nodes[2].lmtp().deliver(USER, TWO_PARTS)
        self.assertEqual(self.imap.ok("NOOP").parsed("EXISTS"), [["5", "EXISTS"]])
        self.other.ok("SELECT INBOX")
        self.other.ok(r"STORE 2 +FLAGS (\Deleted)")
        [items] = self.imap.ok("NOOP").fetched()
        self.assertEqual((items["#"], "\\Deleted" in items["FLAGS"]), (2, True))
        self.other.ok("EXPUNGE")
        # Sequence numbers must hold still during a FETCH.
        reply = self.imap.ok("FETCH 3 UID")
        self.assertEqual((reply.fetched(), reply.lines("EXPUNGE")), ([{"#": 3, "UID": "4"}], []))
        self.assertEqual(self.imap.ok("NOOP").parsed("EXPUNGE"), [["2", "EXPUNGE"]])

    def test_malformed_commands_get_bad_and_the_session_goes_on(self):
        for command in (
            "FROB",
            "FETCH",
            "FETCH 0 FLAGS",
            "FETCH 1 (FLAGS",
            "FETCH 99999999999999999999 FLAGS",
            "STORE 1 SIDEWAYS (a)",
            "UID NOOP",
            'CREATE "unclosed',
            "SEARCH " + "(" * 5000,
            "NOOP \0é",
        ):
            self.assertEqual(self.imap.run(command).status, "BAD", command[:40])
        self.assertIn(self.imap.run("APPEND INBOX {4000000000}").status, ("NO", "BAD"))
        self.assertEqual(self.imap.bodies(), self.sent)
