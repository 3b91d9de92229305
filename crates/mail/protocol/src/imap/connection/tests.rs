use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::*;
use crate::Caller;

/// Its client has closed its sending half, and has taken all that was written only at that time.
struct SlowLine(Instant);

impl Transport for SlowLine {
    fn has_hung_up(&self) -> bool {
        true
    }

    async fn drain(&mut self) -> io::Result<()> {
        tokio::time::sleep_until(self.0).await;
        Ok(())
    }

    async fn probe(&mut self, _: &[u8]) -> io::Result<()> {
        self.drain().await
    }
}

impl AsyncRead for SlowLine {
    fn poll_read(self: Pin<&mut Self>, _: &mut Context, _: &mut ReadBuf) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for SlowLine {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

#[tokio::test(start_paused = true)]
async fn a_fetch_probes_only_once_its_download_has_left() {
    let line = SlowLine(Instant::now() + 2 * PROBE_TIMEOUT);
    let mut connection = Connection::new(line, Arc::default());
    assert!(Fetcher(&mut connection).still_waits(Duration::MAX).await);
}

#[tokio::test(start_paused = true)]
async fn a_slow_client_is_not_asked_again_at_each_sending() {
    for (seconds, is_asked_again) in [(0, true), (2, false)] {
        let line = SlowLine(Instant::now() + Duration::from_secs(seconds));
        let mut connection = Connection::new(line, Arc::default());
        connection.reaches_untold_mail = true;
        assert!(connection.still_waits(Duration::MAX).await);
        assert_eq!(connection.reaches_untold_mail, is_asked_again);
    }
}
