//! Shows that a new connection carries packets of full size, both ways, before a link rests on it.
//!
//! A path that loses only large packets passes a handshake, and then stalls. Its link would come up
//! and die once a second for ever, and each time the peer would seem to be back.

use std::io;

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, sink};

use super::wire::Duplex;

/// Several jumbo frames.
static BALLAST: [u8; 32 << 10] = [0; _];

pub async fn dial(stream: &mut dyn Duplex) -> io::Result<()> {
    stream.write_all(&BALLAST).await?;
    stream.flush().await?;
    skip(stream, BALLAST.len()).await?;
    stream.write_u8(0).await?;
    stream.flush().await
}

pub async fn accept(stream: &mut dyn Duplex) -> io::Result<()> {
    skip(stream, BALLAST.len()).await?;
    stream.write_all(&BALLAST).await?;
    stream.flush().await?;
    skip(stream, 1).await
}

async fn skip(stream: &mut dyn Duplex, bytes: usize) -> io::Result<()> {
    let skipped = copy(&mut stream.take(bytes as u64), &mut sink()).await?;
    match skipped == bytes as u64 {
        true => Ok(()),
        false => Err(io::ErrorKind::UnexpectedEof.into()),
    }
}
