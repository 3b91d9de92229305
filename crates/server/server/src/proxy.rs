//! The PROXY protocol, versions 1 and 2, by which a load balancer says who its client is.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use candor_config::Network;
use proxy_header::{ParseConfig, ProxyHeader};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::seldom::Seldom;

const PROXY_HEADER_TIMEOUT: Duration = Duration::from_secs(5);
/// Version 2 may carry more than addresses, such as the names in a certificate.
const MAX_HEADER_BYTES: usize = 4096;
const PEEK_BYTES: usize = 256;
const ADDRESSES_ONLY: ParseConfig = ParseConfig {
    include_tlvs: false,
    allow_v1: true,
    allow_v2: true,
};

/// A listed proxy must send a header, or its client could send one through it. Nobody else may.
pub async fn find_client(
    proxies: &[Network],
    stream: &mut TcpStream,
    peer: SocketAddr,
) -> Option<SocketAddr> {
    if !proxies.iter().any(|proxy| proxy.contains(peer.ip())) {
        return Some(peer);
    }
    let header = Box::pin(timeout(PROXY_HEADER_TIMEOUT, read_header(stream))).await;
    match header.unwrap_or_else(|elapsed| Err(elapsed.into())) {
        // A proxy's own connection, such as a health check, names no client.
        Ok(client) => Some(client.unwrap_or(peer)),
        Err(error) => {
            static WARNING: Seldom = Seldom::new();
            // A bare health check only connects and leaves.
            let is_mistake = matches!(
                error.kind(),
                io::ErrorKind::InvalidData | io::ErrorKind::TimedOut
            );
            if is_mistake && WARNING.is_due() {
                tracing::warn!(%peer, %error, "a listed proxy sent no sound PROXY header");
            }
            None
        }
    }
}

/// Takes no byte that follows the header, since that belongs to TLS or to the session.
async fn read_header(stream: &mut TcpStream) -> io::Result<Option<SocketAddr>> {
    let (mut header, mut piece) = (Vec::new(), [0; PEEK_BYTES]);
    while header.len() < MAX_HEADER_BYTES {
        let (taken, seen) = (header.len(), stream.peek(&mut piece).await?);
        if seen == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        header.extend(&piece[..seen]);
        match ProxyHeader::parse(&header, ADDRESSES_ONLY) {
            Ok((parsed, length)) => {
                stream
                    .read_exact(&mut piece[..length.saturating_sub(taken)])
                    .await?;
                return Ok(parsed.proxied_address().map(|it| it.source));
            }
            Err(proxy_header::Error::BufferTooShort) => {
                stream.read_exact(&mut piece[..seen]).await?
            }
            Err(_) => break,
        };
    }
    Err(io::ErrorKind::InvalidData.into())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    const VERSION_2: &[u8] = b"\r\n\r\n\0\r\nQUIT\n";

    async fn connection() -> (TcpStream, TcpStream, SocketAddr) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        near.set_nodelay(true).unwrap();
        let (far, peer) = listener.accept().await.unwrap();
        (near, far, peer)
    }

    /// The client's address, and what is left for the session.
    async fn found(proxy: &str, input: &[u8], piece_bytes: usize) -> Option<(String, Vec<u8>)> {
        let (mut near, mut far, peer) = connection().await;
        let send = async move {
            for piece in input.chunks(piece_bytes) {
                near.write_all(piece).await.unwrap();
                tokio::task::yield_now().await;
            }
        };
        let proxies = [proxy.parse().unwrap()];
        let (client, ()) = tokio::join!(find_client(&proxies, &mut far, peer), send);
        let mut rest = Vec::new();
        far.read_to_end(&mut rest).await.unwrap();
        Some((client?.ip().to_string(), rest))
    }

    #[tokio::test]
    async fn exactly_the_header_is_taken_however_it_is_split_and_only_from_a_proxy() {
        let addresses = [192, 0, 2, 7, 127, 0, 0, 1, 0, 9, 0, 143];
        let padded = [
            VERSION_2,
            b"\x21\x11\x02\x0f",
            &addresses,
            b"\x04\x02\0",
            &[0; 512],
        ];
        for (header, client) in [
            (
                b"PROXY TCP4 192.0.2.7 127.0.0.1 9 143\r\n".to_vec(),
                "192.0.2.7",
            ),
            (
                b"PROXY TCP6 2001:db8::7 ::1 9 143\r\n".to_vec(),
                "2001:db8::7",
            ),
            (b"PROXY UNKNOWN\r\n".to_vec(), "127.0.0.1"),
            (padded.concat(), "192.0.2.7"),
            ([VERSION_2, b"\x20\0\0\0"].concat(), "127.0.0.1"),
        ] {
            let input = [&header[..], b"rest"].concat();
            for piece_bytes in [1, 7, 1000] {
                let expected = Some((client.into(), b"rest".into()));
                assert_eq!(found("127.0.0.1", &input, piece_bytes).await, expected);
            }
            let untouched = Some(("127.0.0.1".into(), input.clone()));
            assert_eq!(found("10.0.0.0/8", &input, 1000).await, untouched);
        }
    }

    #[tokio::test]
    async fn a_proxy_without_a_sound_header_is_sent_away() {
        for input in [
            b"a LOGIN ann secret\r\n".to_vec(),
            b"PROXY TCP4 192.0.2.7".to_vec(),
            b"PROXY TCP4 ::1 ::1 9 143\r\n".to_vec(),
            [VERSION_2, b"\x21\x11\0\x01\0"].concat(),
            [VERSION_2, b"\x20\0\x20\0", &[0; 0x2000]].concat(),
        ] {
            assert_eq!(found("127.0.0.1", &input, 1000).await, None);
        }
        let (_silent, mut far, peer) = connection().await;
        tokio::time::pause();
        let proxies = ["127.0.0.1".parse().unwrap()];
        assert_eq!(find_client(&proxies, &mut far, peer).await, None);
    }

    fn odd_headers() -> impl Strategy<Value = Vec<u8>> {
        let text = r"PROXY (TCP4 (1\.2\.3\.4 ){2}|TCP6 (::1 ){2}|UNKNOWN|TCP)([0-9]{1,6} [0-9]|[ 0-9.:\r]{0,99})\r?\n";
        let family = prop::sample::select(&[0, 0x11, 0x12, 0x21, 0x31, 0x41]);
        let rest = prop::collection::vec(any::<u8>(), 0..600);
        let binary = (0x20..0x23_u8, family, 0..600_u16, rest);
        prop_oneof![
            prop::string::bytes_regex(text).unwrap(),
            binary.prop_map(|(command, family, length, rest)| {
                [VERSION_2, &[command, family], &length.to_be_bytes(), &rest].concat()
            }),
        ]
    }

    proptest! {
        #[test]
        fn any_header_means_the_same_in_pieces_as_whole(
            input in odd_headers(),
            piece_bytes in 1..300_usize,
        ) {
            let whole = ProxyHeader::parse(&input, ADDRESSES_ONLY).ok().map(|(header, length)| {
                let client = header.proxied_address().map(|it| it.source.ip().to_string());
                (client.unwrap_or("127.0.0.1".into()), input[length..].to_vec())
            });
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            prop_assert_eq!(runtime.block_on(found("127.0.0.1", &input, piece_bytes)), whole);
        }
    }
}
