//! What the usual commands cost, counted in round trips, writes and bytes.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll};

use candor_mail::Operation;
use candor_protocol::imap::{Settings, serve};
use candor_protocol::intake::Budget;
use tokio::io::{AsyncWrite, DuplexStream, WriteHalf};

use crate::support::{Client, World, filler};

struct CountedWrites(WriteHalf<DuplexStream>, Arc<AtomicUsize>);

impl AsyncWrite for CountedWrites {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.1.fetch_add(1, Ordering::Relaxed);
        Pin::new(&mut self.0).poll_write_vectored(context, slices)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

#[tokio::test]
async fn a_usual_command_is_one_round_trip_and_one_write() {
    let (world, mut other) = World::with_messages(3).await;
    other
        .append("INBOX", &format!("\r\n{}", filler(500_000)))
        .await;
    let (near, far) = tokio::io::duplex(1 << 20);
    let (reader, writer) = tokio::io::split(far);
    let writes = Arc::new(AtomicUsize::new(0));
    let stream = tokio::io::join(reader, CountedWrites(writer, writes.clone()));
    let mut client = Client::greeted(near, world.serve(stream, Settings::default())).await;
    client.log_in().await;
    client.run("CREATE Other").await;
    for (command, round_trips) in [
        ("SELECT INBOX", 1),
        ("NOOP", 1),
        ("STATUS INBOX (UNSEEN)", 1),
        (
            "UID FETCH 1:* (FLAGS ENVELOPE BODY.PEEK[HEADER.FIELDS (To)])",
            1,
        ),
        ("FETCH 2 BODY.PEEK[1]", 1),
        ("UID FETCH 4 BODY[]", 2),
        ("UID FETCH 4 BODY[]", 1),
        (r"UID STORE 1:3 +FLAGS \Deleted", 1),
        (r"STORE 1:* +FLAGS.SILENT \Seen", 1),
        ("UID SEARCH UNSEEN", 1),
        ("SEARCH SUBJECT number", 1),
        ("UID COPY 1:3 Other", 1),
        ("UID MOVE 1 Other", 1),
        ("EXPUNGE", 1),
        ("APPEND Other {2+}\r\nhi", 1),
        ("APPEND INBOX {2+}\r\nhi", 1),
        ("ENABLE IMAP4rev2", 0),
        ("APPEND INBOX {2+}\r\nhi", 1),
        ("UID COPY 4:5 INBOX", 1),
        ("UID MOVE 4 INBOX", 1),
    ] {
        other.append("INBOX", "There is always news").await;
        world.take_calls();
        writes.store(0, Ordering::Relaxed);
        client.run(command).await;
        assert_eq!(world.take_calls().len(), round_trips, "{command}");
        assert_eq!(writes.load(Ordering::Relaxed), 1, "{command}");
    }
}

#[tokio::test]
async fn a_change_to_many_messages_is_one_request() {
    let (world, mut client) = World::with_messages(1).await;
    client.run("ENABLE IMAP4rev2").await;
    let copies = std::iter::repeat_n("COPY 1:* INBOX", 13);
    for command in copies.chain([r"UID STORE 1:* FLAGS \Deleted", "MOVE 1:* INBOX", "EXPUNGE"]) {
        world.take_calls();
        client.run(command).await;
        let is_change = |call: &Operation| matches!(call, Operation::Change(_));
        assert_eq!(
            world.take_calls().into_iter().filter(is_change).count(),
            1,
            "{command}"
        );
    }
    assert!(client.run("SELECT INBOX").await.contains("* 0 EXISTS"));
}

#[test]
fn a_session_takes_little_memory_of_its_own() {
    let (world, peer) = (World::new(), ([127, 0, 0, 1], 1).into());
    let (stream, budget) = (tokio::io::duplex(1).0, Budget::default());
    let session = serve(stream, peer, Arc::default(), world.clone(), world, budget);
    assert!(
        size_of_val(&session) < 8 * 1024,
        "{}",
        size_of_val(&session)
    );
}

#[tokio::test]
async fn a_silent_store_of_many_fetches_no_news_of_its_own_and_misses_none_of_others() {
    let (world, mut client) = World::with_messages(1).await;
    for _ in 0..14 {
        client.run("COPY 1:* INBOX").await;
    }
    let mut other = world.selected().await;
    world.take_calls();
    let alone = client.run(r"STORE 1:* +FLAGS.SILENT \Seen").await;
    assert_eq!(
        (alone.matches("FETCH").count(), world.take_calls().len()),
        (0, 1)
    );

    other.run(r"STORE 16384 +FLAGS.SILENT \Flagged").await;
    let later = client.run(r"STORE 1:16000 +FLAGS.SILENT \Draft").await;
    assert!(later.contains("* 16384 FETCH"));
}
