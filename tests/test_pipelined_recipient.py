"""With DATA pipelined behind its only RCPT, a message is sent while its recipient is looked up."""

import smtplib

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.lmtp import stuffed
from harness.postfix import Postfix
from harness.system import wait_until

ROOMY, TIGHT, NOBODY = address(0), address(1), "nobody@example.test"


def envelope(recipient):
    return f"MAIL FROM:<>\r\nRCPT TO:<{recipient}>\r\nDATA\r\n".encode()


class Pipelined(ClusterCase):
    def setUp(self):
        super().setUp()
        self.start(users=2, databases=1).wait_healthy()
        self.active = self.cluster.node(self.cluster.databases()[0]["active"])
        self.node = self.cluster.others(self.active)[0]
        self.cluster.command("user quota", TIGHT, "10KiB").check_returncode()

    def test_the_message_is_asked_for_before_the_active_has_answered(self):
        lmtp, others = self.node.lmtp(), self.cluster.others(self.node)
        # With both of them paused, no look-up can be answered.
        for node in others:
            node.pause()
        lmtp.send(envelope(ROOMY))
        codes = [lmtp.reply()[0] for _ in range(3)]
        for node in others:
            node.resume()
        self.assertEqual(codes, [250, 250, 354])
        lmtp.finish(mail.message("early"))
        self.assertEqual(len(self.node.imap(ROOMY).bodies()), 1)

    def test_the_text_of_a_refused_message_is_never_taken_for_commands(self):
        lmtp = self.node.lmtp()
        text = mail.message("refused", 300_000) + envelope(ROOMY) + b"hidden\r\n"
        lmtp.send(envelope(NOBODY) + stuffed(text) + b"QUIT\r\n")
        self.assertEqual([lmtp.reply()[0] for _ in range(5)], [250, 250, 354, 550, 221])
        self.assertEqual(self.node.imap(ROOMY).bodies(), {})

    def test_mail_that_is_saved_beside_its_look_up_gets_the_same_answers(self):
        lmtp, message = self.node.lmtp(), mail.message("guessed", 20_000)

        def reply_for(recipient):
            # The whole message is there before the look-up is sent.
            lmtp.send(envelope(recipient) + stuffed(message))
            return [lmtp.reply()[0] for _ in range(4)][-1]

        self.assertEqual({reply_for(ROOMY) for _ in range(40)}, {250})
        self.assertEqual([reply_for(it) for it in (TIGHT, NOBODY, ROOMY)], [552, 550, 250])
        bodies = self.node.imap(ROOMY).bodies().values()
        self.assertEqual(list(map(mail.without_trace, bodies)), [message] * 41)

    def test_postfix_bounces_the_same_mail(self):
        postfix = Postfix(self, [self.node])
        for recipients in ([ROOMY], [TIGHT], [NOBODY], [ROOMY, TIGHT, NOBODY]):
            postfix.send("", recipients, mail.message("large", 20_000))
        postfix.await_empty_queue()
        self.assertCountEqual([it[1] for it in postfix.outcomes("sent")], [ROOMY] * 2)
        self.assertCountEqual([it[1] for it in postfix.outcomes("bounced")], [TIGHT, NOBODY] * 2)
        self.assertEqual([postfix.log().count(f"dsn={it}, status=bounced") for it in ("5.1.1", "5.2.2")], [2, 2])

    def test_postfix_verifies_addresses(self):
        settings = {"smtpd_recipient_restrictions": "reject_unverified_recipient", "address_verify_map": ""}
        postfix = Postfix(self, [self.node], unverified_recipient_reject_code=550, **settings)

        def verdict(recipient):
            with smtplib.SMTP("127.0.0.1", postfix.port, "client.test", timeout=90) as smtp:
                smtp.ehlo()
                smtp.mail("stranger@client.test")
                code = smtp.rcpt(recipient)[0]
            return code != 450 and code

        verdicts = [wait_until(lambda it=it: verdict(it), "the probe") for it in (ROOMY, NOBODY)]
        self.assertEqual(verdicts, [250, 550])
