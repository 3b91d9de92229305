//! A relay whose connections can die without a word, as when a firewall forgets them.

use std::net::SocketAddr;

use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::broadcast;

pub struct Proxy {
    pub address: SocketAddr,
    silence: broadcast::Sender<()>,
}

impl Proxy {
    pub async fn start(target: SocketAddr) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let silence = broadcast::Sender::new(1);
        let proxy = Self {
            address,
            silence: silence.clone(),
        };
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(relay(client, target, silence.subscribe()));
            }
        });
        proxy
    }

    /// New connections still work.
    pub fn silence_open_connections(&self) {
        self.silence.send(()).unwrap();
    }

    pub fn open_connections(&self) -> usize {
        self.silence.receiver_count()
    }
}

async fn relay(mut client: TcpStream, target: SocketAddr, mut silence: broadcast::Receiver<()>) {
    let mut server = TcpStream::connect(target).await.unwrap();
    tokio::select! {
        biased;
        _ = silence.recv() => std::future::pending().await,
        _ = copy_bidirectional(&mut client, &mut server) => {}
    }
}
