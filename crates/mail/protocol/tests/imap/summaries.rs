//! Commands that use summaries answer as those that read every message do.

use candor_mail::{Answer, Change, Operation, Query};
use candor_protocol::imap::{Builders, Settings};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::{Client, World};

#[rustfmt::skip]
const SYLLABLES: [&str; 16] = [
    "an", "Ber", "ko", "LI", "stra", "ße", "é", "e\u{301}", "Жу", "к", "日本", "語", "ﬁ", ".", " ", " ",
];

struct Random(ChaCha8Rng);

impl Random {
    fn pick<'a>(&mut self, among: &[&'a str]) -> &'a str {
        among.choose(&mut self.0).unwrap()
    }

    fn text(&mut self, most_syllables: usize) -> String {
        let count = self.0.random_range(0..=most_syllables);
        (0..count).map(|_| self.pick(&SYLLABLES)).collect()
    }

    fn message(&mut self) -> String {
        let [id, parent, day] = [400, 400, 28].map(|it| self.0.random_range(1..it));
        let quoted = |text: String| String::from_iter(text.bytes().map(|it| format!("={it:02X}")));
        let mut fields = vec![
            format!(
                "Subject: {}=?utf-8?q?{}?=",
                self.pick(&["", "Re: "]),
                quoted(self.text(4))
            ),
            format!("From: \"{}\" <a{id}@x.test>", self.text(3)),
            format!("X-Tag: {}\r\n\t{}", self.text(3), self.text(3)),
            format!("x-tag:{}", self.text(1)),
            format!(
                "Date: {day} Feb 2020 23:00:00 {}",
                self.pick(&["-0800", "+0900"])
            ),
            format!("Message-ID: <{id}@x>\r\nReferences: <{parent}@x> <{day}@x>"),
        ];
        fields.retain(|_| self.0.random_bool(0.8));
        let mut body = quoted(self.text(30));
        match id {
            1 => fields.push(format!("X-Tag: {}{}", "x".repeat(70_000), self.text(9))),
            2 => fields.push(format!("Subject: {}{}", "x".repeat(20_000), self.text(9))),
            3..12 => body.insert_str(0, &"x".repeat(32_700 + id)),
            _ => {}
        }
        fields.push("Content-Transfer-Encoding: quoted-printable".into());
        let text = format!("{}\r\n\r\n{body}", fields.join("\r\n"));
        let flags = self.pick(&["", r"\Seen", r"\Flagged $Work"]);
        format!(
            " ({flags}) \"{day:02}-Mar-2020 23:30:00 -0800\" {{{}+}}\r\n{text}",
            text.len()
        )
    }

    fn key(&mut self, depth: u32) -> String {
        let day = self.0.random_range(1..28);
        match self.0.random_range(0..if depth > 0 { 12 } else { 8 }) {
            0 => self
                .pick(&[
                    "SEEN",
                    "FLAGGED",
                    "KEYWORD $work",
                    "UID 300:1100",
                    "MODSEQ 3",
                ])
                .into(),
            1 => format!("{} {}", self.pick(&["LARGER", "SMALLER"]), 20 * day),
            2 => format!("{} {day}-Mar-2020", self.pick(&["ON", "SINCE", "BEFORE"])),
            3 => format!(
                "SENT{} {day}-Feb-2020",
                self.pick(&["ON", "SINCE", "BEFORE"])
            ),
            4..8 => {
                let place = self.pick(&["SUBJECT", "FROM", "HEADER x-TAG", "BODY", "TEXT", "TEXT"]);
                let text = self.text(4);
                format!("{place} {{{}+}}\r\n{text}", text.len())
            }
            8 => format!("NOT {}", self.key(depth - 1)),
            9 => format!("({} {})", self.key(depth - 1), self.key(depth - 1)),
            _ => format!("OR {} {}", self.key(depth - 1), self.key(depth - 1)),
        }
    }

    fn command(&mut self) -> String {
        let start = match self.0.random_range(0..10) {
            0 => {
                let set = self.pick(&["1:*", "200:500,900:*"]);
                let more = self.pick(&["", "<1.4> FLAGS", " BODYSTRUCTURE ENVELOPE"]);
                if self.0.random_bool(0.3) {
                    return format!("UID FETCH {set} BODY.PEEK[1]<0.30>");
                }
                return format!("UID FETCH {set} (BODY.PEEK[HEADER.FIELDS (X-Tag subject)]{more})");
            }
            1 => format!("THREAD {}", self.pick(&["REFERENCES", "ORDEREDSUBJECT"])),
            2 => format!(
                "SORT ({})",
                self.pick(&["REVERSE SUBJECT DATE", "FROM REVERSE SIZE", "ARRIVAL"])
            ),
            _ => "SEARCH CHARSET".into(),
        };
        format!("UID {start} UTF-8 {}", self.key(2))
    }
}

async fn selected(world: &World, summaries: &Builders) -> Client {
    let summaries = summaries.clone();
    let mut client = world
        .connect(Settings {
            summaries,
            ..Settings::default()
        })
        .await;
    client.log_in().await;
    client.run("SELECT INBOX").await;
    client
}

async fn finish(builders: &Builders) {
    while !builders.is_idle() {
        tokio::task::yield_now().await;
    }
}

#[tokio::test]
async fn random_commands_agree_with_a_scan_while_summaries_lag_or_are_lost() {
    let (world, builders) = (World::new(), Builders::new(20));
    let mut quick = selected(&world, &builders).await;
    let mut scanning = selected(&world, &Builders::new(u64::MAX)).await;
    let [mut random, mut losses] = [1, 2].map(|seed| Random(ChaCha8Rng::seed_from_u64(seed)));
    world.meddle(move |mail, request| {
        let mut reply = mail.call(request)?;
        if let Answer::Summaries(summaries) = &mut reply.answer {
            summaries.found.retain(|_| losses.0.random_bool(0.9));
        }
        Ok(reply)
    });
    for round in 0..12 {
        let messages = (0..if round == 0 { 950 } else { 25 }).map(|_| random.message());
        quick
            .run(&format!("APPEND INBOX{}", String::from_iter(messages)))
            .await;
        if round % 4 == 3 {
            quick
                .run(&format!(r"STORE {} +FLAGS \Deleted", 95 * round))
                .await;
            quick.run("EXPUNGE").await;
        }
        scanning.run("NOOP").await;
        for _ in 0..25 {
            let command = random.command();
            let (got, expected) = (quick.run(&command).await, scanning.run(&command).await);
            assert!(got == expected, "{command}\n{got:.2000}\n{expected:.2000}");
        }
    }
    let saves = world.take_calls().into_iter();
    assert!(
        saves
            .filter(|it| matches!(it, Operation::Change(Change::SaveSummary { .. })))
            .count()
            > 20
    );
}

#[tokio::test]
async fn a_second_command_of_a_kind_reads_next_to_no_message() {
    let (world, builders) = (World::new(), Builders::default());
    let mut client = selected(&world, &builders).await;
    for number in 0..400 {
        let word = if number == 77 { "Heliotropes" } else { "weeds" };
        client
            .append(
                "INBOX",
                &format!("Subject: {number}\r\n\r\n{word} {number}"),
            )
            .await;
    }
    for command in [
        "SEARCH BODY eliotrope",
        "SEARCH SUBJECT 7",
        "SORT (SUBJECT) UTF-8 ALL",
        "THREAD REFERENCES UTF-8 ALL",
        "FETCH 1:* BODY.PEEK[TEXT]<0.8>",
        "FETCH 1:* BODY.PEEK[HEADER.FIELDS (Subject)]",
    ] {
        let first = client.run(command).await;
        finish(&builders).await;
        world.take_calls();
        assert_eq!(client.run(command).await, first);
        let read = world.take_calls().into_iter().map(|call| match call {
            Operation::Query(Query::Messages {
                uids,
                with_structure: true,
                ..
            }) => uids.len(),
            _ => 0,
        });
        assert!(read.sum::<u64>() <= 1, "{command}");
        assert!(builders.is_idle());
    }
}

#[tokio::test]
async fn dates_are_read_rightly_and_never_from_the_summaries_of_level_3() {
    let (world, builders) = (World::new(), Builders::new(1));
    let mut client = selected(&world, &builders).await;
    for date in [
        "3 Mar 2021 10:00 EST",
        "3 Mar 2021 12:00:00 +0000",
        "31 Feb 2021 23:00:00 +0000",
    ] {
        let text = format!("Date: {date}\r\nSubject: {date}\r\n\r\n");
        let (arrived, bytes) = ("01-Jan-2021 00:00:00 +0000", text.len());
        client
            .run(&format!(
                "APPEND INBOX \"{arrived}\" {{{bytes}+}}\r\n{text}"
            ))
            .await;
    }
    for (command, expected, old_name) in [
        ("SORT (DATE) UTF-8 ALL", "SORT 3 2 1", "Rank(Date)"),
        ("THREAD REFERENCES UTF-8 ALL", "THREAD (3)(2)(1)", "Thread"),
        ("SEARCH SENTON 3-Mar-2021", "SEARCH 1 2", "DaySent"),
    ] {
        for _ in 0..2 {
            let answer = client.run(command).await;
            assert!(answer.lines().any(|it| it.ends_with(expected)), "{answer}");
            finish(&builders).await;
        }
        let kinds = world
            .take_calls()
            .into_iter()
            .filter_map(|call| match call {
                Operation::Query(Query::Summaries { kind, .. }) => Some(kind),
                _ => None,
            });
        let kinds = Vec::from_iter(kinds);
        let old_kind = format!("1 {:?} {old_name}", candor_mime::UNICODE_VERSIONS);
        assert!(
            !kinds.is_empty() && !kinds.contains(&old_kind.into()),
            "{kinds:?}"
        );
    }
}
