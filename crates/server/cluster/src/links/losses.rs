//! What the kernel knows of lost packets on a link.
//!
//! TCP hides most losses within a round trip or two, and stalls for 200 ms on the few others.
//! So pings take seconds to show what the count of retransmissions shows at once.

use std::os::fd::{AsFd, OwnedFd};
use std::sync::LazyLock;
use std::time::Duration;

use candor_replica::PacketCounts;
use nix::sys::socket::getsockopt;
use nix::{getsockopt_impl, libc, sockopt_impl};

/// Linux's `struct tcp_info` as of 4.19, and the places of some of its fields.
type Words = [u32; 56];
/// The start of it, which every kernel gives.
type FirstWords = [u32; 7];
const UNACKED: usize = 6;
const LAST_DATA_RECV: usize = 13;
const LAST_ACK_RECV: usize = 14;
const TOTAL_RETRANS: usize = 25;
const NOTSENT_BYTES: usize = 36;
const DATA_SEGS_OUT: usize = 39;
const DSACK_DUPS: usize = 54;
/// A value of the first byte.
const ESTABLISHED: u8 = 1;

sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, Words);
sockopt_impl!(
    ShortTcpInfo,
    GetOnly,
    libc::IPPROTO_TCP,
    libc::TCP_INFO,
    FirstWords
);

/// `nix` panics if the kernel's answer is shorter than asked for.
static HAS_ALL_FIELDS: LazyLock<bool> = LazyLock::new(|| {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
    let mut numbers = release.split(['.', '-']).map(|it| it.trim().parse().ok());
    (numbers.next().flatten(), numbers.next().flatten()) >= (Some(4_u32), Some(19))
});

/// Since the connections were made. A retransmission that proved needless is no loss.
pub fn count_packets(sockets: &[OwnedFd]) -> Option<PacketCounts> {
    let mut counts = HAS_ALL_FIELDS.then(PacketCounts::default)?;
    for socket in sockets {
        let info = getsockopt(socket, TcpInfo).ok()?;
        counts.sent = counts.sent.wrapping_add(info[DATA_SEGS_OUT]);
        let lost = info[TOTAL_RETRANS].wrapping_sub(info[DSACK_DUPS]);
        counts.lost = counts.lost.wrapping_add(lost);
    }
    Some(counts)
}

/// How long ago the kernel last heard from the other end, whether or not this process was running.
pub fn silence_of(socket: &impl AsFd) -> Option<Duration> {
    let info = HAS_ALL_FIELDS.then(|| getsockopt(socket, TcpInfo))?.ok()?;
    let ms = info[LAST_DATA_RECV].min(info[LAST_ACK_RECV]);
    Some(Duration::from_millis(ms.into()))
}

/// How many packets were sent and not yet acknowledged. A connection that has failed has none.
pub fn packets_in_flight(socket: &impl AsFd) -> std::io::Result<u32> {
    Ok(getsockopt(socket, ShortTcpInfo)?[UNACKED])
}

/// Whether the connection is open both ways, and all that was written has been acknowledged.
/// It takes one system call. `false` also if the kernel does not tell.
pub fn is_open_and_settled(socket: &impl AsFd) -> bool {
    *HAS_ALL_FIELDS
        && getsockopt(socket, TcpInfo).is_ok_and(|info| {
            info[0].to_ne_bytes()[0] == ESTABLISHED
                && info[UNACKED] == 0
                && info[NOTSENT_BYTES] == 0
        })
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn the_packets_of_a_sound_connection_are_counted_and_none_is_lost() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut far, _) = listener.accept().unwrap();
        near.set_nodelay(true).unwrap();
        for _ in 0..7 {
            near.write_all(b"?").unwrap();
            far.read_exact(&mut [0]).unwrap();
            far.write_all(b"!").unwrap();
            near.read_exact(&mut [0]).unwrap();
        }
        let counts = count_packets(&[near.into()]).unwrap();
        assert_eq!((counts.sent, counts.lost), (7, 0));
    }

    #[test]
    fn a_connection_is_not_settled_while_bytes_wait_for_a_reader_or_after_a_reset() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (far, _) = listener.accept().unwrap();
        assert!(is_open_and_settled(&near));
        near.set_nonblocking(true).unwrap();
        // The reader's window closes, so that nothing is in flight and much is unsent.
        while near.write(&[0; 1 << 16]).is_ok() || packets_in_flight(&near).unwrap() > 0 {}
        assert!(!is_open_and_settled(&near));
        drop(far);
        near.set_nonblocking(false).unwrap();
        near.read(&mut [0]).unwrap_err();
        assert!(!is_open_and_settled(&near));
    }
}
