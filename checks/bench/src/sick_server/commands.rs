//! What single commands, pipelines and long downloads cost on a quiet fleet, in round trips.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use candor_client::lmtp::Lmtp;
use candor_client::message::{Corpus, MessageId};
use candor_client::{Stream, connect};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};

use super::report::MAX_MESSAGE_BYTES;
use crate::cluster::{Cluster, PASSWORD, user_address};
use crate::mixes::connections::Door;

const PIPELINED: usize = 200;
const REPEATS: usize = 5;
/// To 102,400 messages.
const DOUBLINGS: usize = 9;
/// A folder holds at most a million messages, and the deliveries need room.
const EXPUNGED: usize = 990_000;
const READ_BUFFER_BYTES: usize = 256 << 10;

struct Client {
    stream: BufReader<Box<dyn Stream>>,
    round_trip: Duration,
}

#[derive(Default)]
struct Answers {
    lines: Vec<String>,
    literals: Vec<Vec<u8>>,
}

impl Client {
    /// Sends all at once. Each must succeed.
    async fn ask(&mut self, commands: &[String]) -> anyhow::Result<Answers> {
        let text = String::from_iter(commands.iter().map(|it| format!("b {it}\r\n")));
        self.stream.write_all(text.as_bytes()).await?;
        self.stream.flush().await?;
        let (mut answers, mut left) = (Answers::default(), commands.len());
        while left > 0 {
            let mut line = String::new();
            ensure!(
                self.stream.read_line(&mut line).await? > 0,
                "IMAP broke off"
            );
            if line.starts_with("b ") {
                ensure!(line.starts_with("b OK"), "IMAP answered: {line}");
                left -= 1;
            } else if let Some((_, bytes)) = line
                .strip_suffix("}\r\n")
                .and_then(|it| it.rsplit_once('{'))
            {
                let mut literal = vec![0; bytes.parse()?];
                self.stream.read_exact(&mut literal).await?;
                answers.literals.push(literal);
            }
            answers.lines.push(line);
        }
        Ok(answers)
    }

    /// Times `count` commands, in which `#` is a running number, and `@` that of the repetition.
    /// So many `lines` of their answers must hold `word`, and the literals end as `bodies`.
    async fn time(
        &mut self,
        (count, command): (usize, &str),
        (lines, word): (usize, &str),
        bodies: &[Vec<u8>],
    ) -> anyhow::Result<()> {
        let mut times = Vec::new();
        for repeat in (0..REPEATS).map(|it| it.to_string()) {
            let (command, word) = (command.replace('@', &repeat), word.replace('@', &repeat));
            let commands =
                Vec::from_iter((1..=count).map(|it| command.replace('#', &it.to_string())));
            let began = Instant::now();
            let answers = self.ask(&commands).await?;
            times.push(began.elapsed());
            let is_right = answers.lines.iter().filter(|it| it.contains(&word)).count() == lines
                && answers.literals.len() == bodies.len()
                && answers
                    .literals
                    .iter()
                    .zip(bodies)
                    .all(|(got, sent)| got.ends_with(sent));
            ensure!(is_right, "a wrong answer to {command}");
        }
        let command = command.lines().next().unwrap_or_default();
        report(&format!("{count} {command}"), times, self.round_trip);
        Ok(())
    }
}

fn report(what: &str, mut times: Vec<Duration>, round_trip: Duration) {
    times.sort();
    let (median, worst) = (times[times.len() / 2], times[times.len() - 1]);
    let trips = median.div_duration_f64(round_trip);
    println!("{what:<34} {median:>8.1?} = {trips:>5.1} round trips, at worst {worst:.1?}");
}

/// Through a node that has no copy of the mailbox.
pub async fn run(cluster: &Cluster, round_trip: Duration) -> anyhow::Result<()> {
    let (user, admin) = (user_address(0), cluster.admin(1));
    admin
        .import(format!("{user}:{{PLAIN}}{PASSWORD}\n"))
        .await?;
    let (status, database) = (admin.status().await?, admin.database_of(&user).await?);
    let copies = &status.databases[database as usize].copies;
    let front = (cluster.nodes.iter()).position(|node| copies.iter().all(|it| it.node != node.id));
    let door = Door::all_of(cluster)?.swap_remove(front.context("every node has a copy")?);
    let tls = door.tls.context("the fleet has no TLS")?;

    let secure = |stream| tls.connect(door.lmtp.ip().into(), stream);
    let mut lmtp = Lmtp::greet_with_tls(connect(door.lmtp).await?, secure).await?;
    let corpus = Corpus {
        seed: getrandom::u64()?,
    };
    let bodies =
        Vec::from_iter((0..PIPELINED).map(|it| corpus.message(MessageId(it as u64), &user)));
    let mut times = Vec::new();
    for body in &bodies {
        let began = Instant::now();
        lmtp.deliver(&user, body).await?;
        times.push(began.elapsed());
    }
    report("1 delivery", times, round_trip);

    let stream = tls.connect(door.imap.ip().into(), connect(door.imap).await?);
    let stream: Box<dyn Stream> = Box::new(stream.await?);
    let stream = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
    let client = &mut Client { stream, round_trip };
    client
        .ask(&[format!("LOGIN {user} {PASSWORD}"), "SELECT INBOX".into()])
        .await?;
    client.time((1, "NOOP"), (1, "OK"), &[]).await?;
    for (command, word, bodies) in [
        (
            "STATUS INBOX (MESSAGES)",
            &*format!("(MESSAGES {PIPELINED})"),
            &[][..],
        ),
        ("UID STORE # FLAGS (k@)", "FLAGS (k@ \\Recent)", &[]),
        ("UID FETCH # BODY.PEEK[]", "FETCH", &bodies),
    ] {
        client
            .time((PIPELINED, command), (PIPELINED, word), bodies)
            .await?;
    }
    client.ask(&["CREATE A".into(), "CREATE B".into()]).await?;
    for (command, word) in [
        ("APPEND A {2+}\r\nhi", "APPENDUID"),
        ("UID COPY # B", "COPYUID"),
    ] {
        client
            .time((PIPELINED, command), (PIPELINED, word), &[])
            .await?;
    }
    client
        .ask(&vec!["COPY 1:* INBOX".into(); DOUBLINGS])
        .await?;
    let (all, some) = (PIPELINED << DOUBLINGS, [&bodies[..]; 5].concat());
    client
        .time((1, "UID FETCH 1:* FLAGS"), (all, "FETCH"), &[])
        .await?;
    let download = format!("FETCH 1:{} BODY.PEEK[]", some.len());
    client
        .time((1, &download), (some.len(), "FETCH"), &some)
        .await?;
    let large = [bodies.concat()];
    lmtp.deliver(&user, &large[0]).await?;
    let download = format!("UID FETCH {} BODY.PEEK[]", all + 1);
    client.time((1, &download), (1, "FETCH"), &large).await?;

    for held in (all + 1..EXPUNGED).step_by(all) {
        let more = all.min(EXPUNGED - held);
        client.ask(&[format!("COPY 1:{more} INBOX")]).await?;
    }
    let mail = (PIPELINED..).map(|it| corpus.message(MessageId(it as u64), &user));
    deliver_beside_an_expunge(client, &mut lmtp, &user, mail).await
}

/// Delivers one message after another to the folder, for as long as it takes to empty it.
async fn deliver_beside_an_expunge(
    client: &mut Client,
    lmtp: &mut Lmtp,
    user: &str,
    mail: impl Iterator<Item = Vec<u8>>,
) -> anyhow::Result<()> {
    (client.ask(&[r"STORE 1:* +FLAGS.SILENT (\Deleted)".into()])).await?;
    let (began, is_done) = (Instant::now(), AtomicBool::new(false));
    let expunge = async {
        let answers = client.ask(&["EXPUNGE".into()]).await?;
        is_done.store(true, Ordering::Relaxed);
        anyhow::Ok((answers, began.elapsed()))
    };
    let deliver = async {
        let mut times = Vec::new();
        for body in mail.filter(|it| it.len() <= MAX_MESSAGE_BYTES) {
            let began = Instant::now();
            lmtp.deliver(user, &body).await?;
            times.push(began.elapsed());
            if is_done.load(Ordering::Relaxed) {
                break;
            }
        }
        Ok(times)
    };
    let ((answers, time), times) = tokio::try_join!(expunge, deliver)?;
    let status = client.ask(&["STATUS INBOX (MESSAGES)".into()]).await?;
    let left = format!("(MESSAGES {})", times.len());
    ensure!(
        status.lines.iter().any(|it| it.contains(&left)),
        "the expunge did not leave just the new messages"
    );
    let gone = answers
        .lines
        .iter()
        .filter(|it| it.ends_with(" EXPUNGE\r\n"));
    let round_trip = client.round_trip;
    report(
        &format!("1 EXPUNGE of {}", gone.count()),
        vec![time],
        round_trip,
    );
    report(
        &format!("1 of {} deliveries beside it", times.len()),
        times,
        round_trip,
    );
    Ok(())
}
