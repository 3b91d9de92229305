//! Keeps BBR off the connections that mail waits for: `journal/the-healthy-tail.md`.
//!
//! About every 10 s, BBR holds a busy connection to four packets in flight for 200 ms, to measure
//! its round trip. One long message then holds up every call behind it.

use std::io;
use std::os::fd::AsFd;

use socket2::SockRef;

/// Any other choice of the machine's stays. Every process may use Reno, but not always CUBIC.
pub fn avoid_bbr(socket: &impl AsFd) -> io::Result<()> {
    let socket = SockRef::from(socket);
    if !socket.tcp_congestion()?.starts_with(b"bbr") {
        return Ok(());
    }
    (socket.set_tcp_congestion(b"cubic")).or_else(|_| socket.set_tcp_congestion(b"reno"))
}

#[cfg(test)]
mod tests {
    use socket2::{Domain, Socket, Type};

    use super::*;

    #[test]
    fn bbr_is_replaced_and_nothing_else_is() {
        for (name, stays) in [(&b"bbr"[..], false), (b"reno", true)] {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            // A kernel without BBR has nothing to replace.
            _ = socket.set_tcp_congestion(name);
            avoid_bbr(&socket).unwrap();
            assert_eq!(socket.tcp_congestion().unwrap().starts_with(name), stays);
        }
    }
}
