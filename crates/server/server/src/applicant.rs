//! Finds out where this process is, so that the coordinator can tell it from a twin.
//!
//! The config cannot say: a twin has the same one, and may listen on 0.0.0.0 too.

use std::net::{SocketAddr, UdpSocket};
use std::path::Path;
use std::time::Duration;

use candor_cluster::{Applicant, Process};
use candor_config::DataFolder;
use candor_config::{COPIES, Config};
use candor_process::files::inode_key;
use futures_util::future::join_all;
use tokio::sync::watch;

const LOOKUP_RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The process must hold its peer port and the lock on `folder`.
pub fn describe(config: &Config, folder: &DataFolder) -> Applicant {
    let listen = config.listen.peer;
    let is_wildcard = listen.ip().is_unspecified();
    let (found, address) = watch::channel((!is_wildcard).then_some(listen));
    if is_wildcard {
        let mut members: Vec<_> = config.cluster.members.iter().collect();
        members.sort_by_key(|&(&id, _)| id != config.node);
        let names = members.iter().take(COPIES).map(|(_, it)| it.peer.clone());
        let names = names.collect();
        tokio::spawn(async move { found.send(Some(find_address(names, listen).await)) });
    }
    let host = rustix::system::uname();
    Applicant {
        node: config.node,
        process: Process {
            host: host.nodename().to_string_lossy().into_owned(),
            pid: std::process::id(),
            data_dir: folder.path.display().to_string(),
            folder: folder.id,
            port_key: inode_key(Path::new("/proc/self/ns/net"), &listen.to_string()),
            folder_key: folder.lock_key,
        },
        address,
        listens_at: Box::new(move |address| match is_wildcard {
            true => address.port() == listen.port() && UdpSocket::bind((address.ip(), 0)).is_ok(),
            false => address == listen,
        }),
    }
}

/// The address from which this host would reach the first of `names` that is not on its loopback.
async fn find_address(names: Vec<String>, listen: SocketAddr) -> SocketAddr {
    // Connecting a UDP socket picks a route, and sends nothing.
    let source = |target: SocketAddr| {
        let socket = UdpSocket::bind((listen.ip(), 0)).ok()?;
        socket.connect(target).ok()?;
        Some(socket.local_addr().ok()?.ip().to_canonical())
    };
    loop {
        let targets = join_all(names.iter().map(tokio::net::lookup_host)).await;
        let sources = targets.into_iter().flatten().flatten().filter_map(source);
        if let Some(ip) = sources.min_by_key(|ip| ip.is_loopback()) {
            return SocketAddr::new(ip, listen.port());
        }
        tracing::warn!("cannot tell this host's address: none of {names:?} can be reached");
        tokio::time::sleep(LOOKUP_RETRY_PAUSE).await;
    }
}
