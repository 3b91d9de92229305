//! Loading, reloading and handshakes, over pipes.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use candor_tls::{Acceptor, Authority, Connector, Issued, PairFiles, Reloaded};
use tempfile::TempDir;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadBuf, duplex};

const DAY: Duration = Duration::from_secs(24 * 3600);

struct Site {
    ca: PairFiles,
    own: PairFiles,
    _folder: TempDir,
}

fn save(files: &PairFiles, issued: &Issued) {
    fs::write(&files.certificate, &issued.certificate).unwrap();
    fs::write(&files.key, &issued.key).unwrap();
}

impl Site {
    /// With a certificate for `first.test`.
    fn new() -> Self {
        let folder = TempDir::new().unwrap();
        let [ca, own] = ["ca", "own"].map(|stem| PairFiles {
            certificate: folder.path().join(format!("{stem}.pem")),
            key: folder.path().join(format!("{stem}.key")),
        });
        let now = SystemTime::now();
        save(&ca, &Authority::generate("CA", now..now + DAY).unwrap());
        let site = Self {
            ca,
            own,
            _folder: folder,
        };
        save(&site.own, &site.issue("first.test"));
        site
    }

    /// It has expired, which a `Connector` must not mind.
    fn issue(&self, name: &str) -> Issued {
        let (authority, now) = (Authority::load(&self.ca).unwrap(), SystemTime::now());
        (authority.issue(name, vec![name.into()], now - 2 * DAY..now - DAY)).unwrap()
    }

    fn acceptor(&self) -> Acceptor {
        Acceptor::load(self.own.clone(), Default::default(), 1).unwrap()
    }

    async fn reach(&self, acceptor: &Acceptor, name: &str) -> io::Result<()> {
        let connector = Connector::load(self.ca.certificate.clone(), None).unwrap();
        let (near, far) = duplex(1 << 16);
        tokio::try_join!(connector.connect(name, near), acceptor.accept(far)).map(drop)
    }
}

#[tokio::test]
async fn keys_are_on_p256_and_are_exchanged_by_x25519() {
    let site = Site::new();
    let key = rcgen::KeyPair::from_pem(&site.issue("first.test").key).unwrap();
    assert_eq!(key.algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);
    let connector = Connector::load(site.ca.certificate.clone(), None).unwrap();
    let ((near, far), acceptor) = (duplex(1 << 16), site.acceptor());
    let (_, accepted) =
        tokio::try_join!(connector.connect("first.test", near), acceptor.accept(far)).unwrap();
    let group = accepted.get_ref().1.negotiated_key_exchange_group();
    assert_eq!(group.unwrap().name(), rustls::NamedGroup::X25519);
}

#[tokio::test]
async fn a_server_is_taken_only_for_its_own_name_and_from_the_right_ca() {
    let site = Site::new();
    let acceptor = site.acceptor();
    site.reach(&acceptor, "first.test").await.unwrap();
    assert!(site.reach(&acceptor, "other.test").await.is_err());
    assert!(Site::new().reach(&acceptor, "first.test").await.is_err());
}

#[tokio::test]
async fn a_change_is_taken_up_once_the_files_have_settled() {
    let site = Site::new();
    let acceptor = site.acceptor();
    let files = acceptor.files();
    for name in ["fleeting.test", "second.test"] {
        save(&site.own, &site.issue(name));
        assert!(matches!(files.look(), Reloaded::Unchanged));
    }
    site.reach(&acceptor, "first.test").await.unwrap();
    assert!(matches!(files.look(), Reloaded::Replaced));
    assert!(matches!(files.look(), Reloaded::Unchanged));
    site.reach(&acceptor, "second.test").await.unwrap();
}

#[tokio::test]
async fn a_bad_pair_is_reported_once_and_the_old_one_stays() {
    let site = Site::new();
    let (acceptor, next) = (site.acceptor(), site.issue("second.test"));
    let (files, PairFiles { certificate, key }) = (acceptor.files(), &site.own);
    let not_x509 = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n";
    let cut_chain = format!("{}{}", next.certificate, &next.certificate[..200]);
    let harms: [(&PathBuf, Option<&str>, &str); 7] = [
        (certificate, Some(""), "it has none"),
        (certificate, Some(&next.certificate[..200]), "cut short"),
        (certificate, Some(&cut_chain), "cut short"),
        (certificate, Some(not_x509), "must hold"),
        (key, Some(&next.key[..100]), "a private key"),
        (
            key,
            Some(&site.issue("third.test").key),
            "is not the key of",
        ),
        (key, None, "cannot read"),
    ];
    for (file, text, words) in harms {
        save(&site.own, &next);
        (text.map_or_else(|| fs::remove_file(file), |text| fs::write(file, text))).unwrap();
        match [files.look(), files.look(), files.look()] {
            [
                Reloaded::Unchanged,
                Reloaded::Refused(error),
                Reloaded::Unchanged,
            ] => {
                assert!(error.to_string().contains(words), "{error}");
            }
            outcomes => panic!("{words}: {outcomes:?}"),
        }
        assert!(files.is_stale());
        site.reach(&acceptor, "first.test").await.unwrap();
    }
    save(&site.own, &next);
    assert!(matches!(files.reload(), Reloaded::Replaced) && !files.is_stale());
    site.reach(&acceptor, "second.test").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_silent_client_is_given_up_and_its_connection_closed() {
    let acceptor = Site::new().acceptor();
    let (mut near, far) = duplex(1 << 16);
    let error = acceptor.accept(far).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::TimedOut);
    assert_eq!(near.read(&mut [0]).await.unwrap(), 0);
}

#[test]
fn an_authority_with_the_wrong_key_issues_nothing() {
    let site = Site::new();
    fs::copy(&site.own.key, &site.ca.key).unwrap();
    assert!(Authority::load(&site.ca).is_err());
}

#[tokio::test]
async fn a_hurried_node_finishes_a_handshake_that_it_has_answered() {
    let (site, is_hurried) = (Site::new(), Arc::new(AtomicBool::new(false)));
    let asked = is_hurried.clone();
    let acceptor = site.acceptor().hurried_when(move || asked.load(Relaxed));
    let connector = Connector::load(site.ca.certificate.clone(), None).unwrap();
    let ((client, mut near), (mut far, server)) = (duplex(1 << 16), duplex(1 << 16));
    tokio::spawn(async move {
        let mut hello = [0; 1 << 14];
        let length = near.read(&mut hello).await?;
        far.write_all(&hello[..length]).await?;
        near.write_u8(far.read_u8().await?).await?;
        is_hurried.store(true, Relaxed);
        tokio::time::sleep(Duration::from_millis(600)).await;
        tokio::io::copy_bidirectional(&mut near, &mut far).await
    });
    tokio::try_join!(
        connector.connect("first.test", client),
        acceptor.accept(server)
    )
    .unwrap();
}

/// Says when it is read, and then holds up that thread until its sender is dropped.
struct Obstacle(Arc<AtomicBool>, mpsc::Receiver<()>);

impl AsyncRead for Obstacle {
    fn poll_read(self: Pin<&mut Self>, _: &mut Context, _: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.0.store(true, Relaxed);
        _ = self.1.recv();
        Poll::Ready(Ok(()))
    }
}

#[tokio::test]
async fn a_hurried_node_gives_up_a_handshake_that_waits_for_a_thread() {
    let (site, is_held_up) = (Site::new(), Arc::new(AtomicBool::new(false)));
    let (acceptor, (_release, released)) = (site.acceptor(), mpsc::channel());
    let hurried = acceptor.clone().hurried_when(|| true);
    let obstacle = tokio::io::join(Obstacle(is_held_up.clone(), released), tokio::io::sink());
    tokio::spawn(async move { acceptor.accept(obstacle).await.map(drop) });
    while !is_held_up.load(Relaxed) {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let error = site.reach(&hurried, "first.test").await.unwrap_err();
    assert_eq!(error.to_string(), "timed out");
}
