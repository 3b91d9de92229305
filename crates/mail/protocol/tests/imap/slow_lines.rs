//! Clients whose line queues data for seconds.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use candor_protocol::Transport;
use candor_protocol::imap::{Outflow, Settings};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, ReadBuf};

use crate::support::*;

/// What is written waits that long for its acknowledgement. For ever, if it has closed its sending half.
struct SlowLine(DuplexStream, Duration);

const HALF_CLOSED: Duration = Duration::MAX;

impl Transport for SlowLine {
    fn has_hung_up(&self) -> bool {
        self.1 == HALF_CLOSED
    }

    async fn drain(&mut self) -> io::Result<()> {
        match self.has_hung_up() {
            true => std::future::pending().await,
            false => Ok(()),
        }
    }

    fn silence(&self) -> Duration {
        self.1
    }

    async fn probe(&mut self, line: &[u8]) -> io::Result<()> {
        tokio::time::sleep(self.1).await;
        self.0.write_all(line).await
    }
}

impl AsyncRead for SlowLine {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(cx, into)
    }
}

impl AsyncWrite for SlowLine {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}

async fn is_run_behind_a_queue_of(millis: u64) -> bool {
    let (world, _client) = World::with_messages(1).await;
    let (mut near, far) = tokio::io::duplex(64 * 1024);
    world.serve(
        SlowLine(far, Duration::from_millis(millis)),
        Settings::default(),
    );
    let commands = format!(
        "a LOGIN {USER} secret\r\na SELECT INBOX\r\nb STORE 1 FLAGS (\\Deleted)\r\na LOGOUT\r\n"
    );
    near.write_all(commands.as_bytes()).await.unwrap();
    let mut answers = String::new();
    near.read_to_string(&mut answers).await.unwrap();
    answers.contains("\r\nb OK")
}

#[tokio::test(start_paused = true)]
async fn a_command_is_run_though_its_clients_line_queues_for_six_seconds() {
    assert!(is_run_behind_a_queue_of(2100).await);
    assert!(is_run_behind_a_queue_of(6000).await, "it was cut off");
}

#[tokio::test(start_paused = true)]
async fn mail_that_waits_for_a_half_closed_client_before_it_is_marked_is_counted() {
    let ((world, mut client), outflow) = (World::with_messages(0).await, Outflow::default());
    // It is held packed.
    let line = |it: u64| format!("{:x}\r\n", it.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let message = String::from_iter((0..10_000).map(line));
    client.append("INBOX", &format!("\r\n{message}")).await;
    let (mut near, far) = tokio::io::duplex(64 * 1024);
    let settings = Settings {
        outflow: outflow.clone(),
        ..Settings::default()
    };
    world.serve(SlowLine(far, HALF_CLOSED), settings);
    let commands = format!("a LOGIN {USER} secret\r\na SELECT INBOX\r\nb FETCH 1 BODY[]\r\n");
    near.write_all(commands.as_bytes()).await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(outflow.held_bytes() >= 50_000, "{}", outflow.held_bytes());
}
