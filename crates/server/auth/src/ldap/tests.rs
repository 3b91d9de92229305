use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use super::*;

fn settings(filter: &str) -> Settings {
    Settings {
        urls: vec![
            "ldap://[::1]".into(),
            "ldaps://ldap.example.test:1636".into(),
        ],
        ca: None,
        cleartext: false,
        bind_dn: String::new(),
        bind_password: String::new(),
        base: "dc=test".into(),
        filter: filter.into(),
    }
}

#[test]
fn an_address_is_only_ever_a_value_and_a_filter_must_depend_on_it() {
    let filter = settings("(&(uid=%n)(dc=%d)(x=%%u))").filter_for("*)(a=\\%d@b");
    let expected = wire::compile_filter(r"(&(uid=\2a\29\28a=\5c%d)(dc=b)(x=%u))");
    assert!(filter.is_some() && filter == expected);
    settings("(&(mail=%u)(!(flags:1.2.840.113556.1.4.803:=2)))")
        .check()
        .unwrap();
    for bad in ["(dc=%d)", "(mail=%u", "(mail=%s)", ""] {
        assert!(settings(bad).check().is_err(), "{bad}");
    }
}

#[tokio::test]
async fn only_the_directorys_own_no_is_a_wrong_password() {
    let result = |id, tag, code| vec![0x30, 12, 2, 1, id, tag, 7, 10, 1, code, 4, 0, 4, 0];
    let entry = || {
        vec![
            0x30, 0x84, 0, 0, 0, 10, 2, 1, 1, 0x64, 5, 4, 1, b'a', 0x30, 0,
        ]
    };
    let (searched, bound) = (|code| result(1, 0x65, code), |code| result(2, 0x61, code));
    for (replies, expected) in [
        (vec![entry(), searched(0), bound(0)], Some(Outcome::Right)),
        (vec![entry(), searched(0), bound(49)], Some(Outcome::Wrong)),
        (vec![searched(0)], Some(Outcome::Wrong)),
        (vec![entry(), searched(0), bound(51)], None),
        (vec![entry(), searched(0), result(1, 0x61, 0)], None),
        (vec![entry(), searched(0), result(2, 0x65, 0)], None),
        (vec![entry(), searched(0)], None),
        (vec![entry(), entry(), searched(0), bound(0)], None),
        (vec![searched(32)], None),
        (vec![vec![0x30, 0]], None),
        (vec![vec![0x30, 0x84, 255, 255, 255, 255]], None),
    ] {
        assert_eq!(replay(&replies.concat()).await, expected, "{replies:?}");
    }
}

#[test]
fn an_entry_opens_only_the_account_that_it_spells() {
    let filter = "(&(objectClass=person)(|(mail=%u)(uid:caseExactMatch:=%n)))";
    assert_eq!(spelling::compared_attributes(filter), ["mail", "uid"]);
    for (address, value, expected) in [
        ("ann@b", "", true),
        ("ａnn@b", "", false),
        ("ａnn@b", "ann@b", false),
        ("ａnn@b", "ann", false),
        ("straße@b", "strasse@b", false),
        ("strasse@b", "Straße@b", false),
        ("straße@b", "am.straße@b", false),
        ("straße@b", "straße@b.test", false),
        ("straße@b", "smtp:Straße@B", true),
        ("ann@straße.test", "ann@strasse.test", false),
        ("ann@bücher.test", "Ann@xn--bcher-kva.test", true),
        ("ann@bücher.test", "ann", true),
    ] {
        let found = spelling::is_spelled_alike(address, &[value.into()]);
        assert_eq!(found, expected, "{address} {value}");
    }
}

fn directory_at(listener: &TcpListener) -> Directory {
    let settings = Settings {
        urls: vec![format!("ldap://{}", listener.local_addr().unwrap())],
        cleartext: true,
        ..settings("(mail=%u)")
    };
    #[allow(deprecated, reason = "no handshake is made")]
    let provider = rustls::crypto::ring::default_provider().into();
    let tls = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(rustls::RootCertStore::empty());
    Directory::new(settings, tls.with_no_client_auth()).unwrap()
}

/// Takes each bind, and answers each search with "busy".
async fn fail_searches(listener: TcpListener) {
    while let Ok((mut socket, _)) = listener.accept().await {
        for (id, tag, code) in [(1, 0x61, 0), (2, 0x65, 51)] {
            assert!(socket.read(&mut [0; 1024]).await.unwrap() > 0);
            let reply = [0x30, 12, 2, 1, id, tag, 7, 10, 1, code, 4, 0, 4, 0];
            socket.write_all(&reply).await.unwrap();
        }
    }
}

#[tokio::test]
async fn an_entry_is_never_taken_on_trust() {
    let undecided = Outcome::Undecided { was_tried: false };
    for is_up in [true, false] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let directory = directory_at(&listener);
        match is_up {
            true => tokio::spawn(fail_searches(listener)),
            false => tokio::spawn(async move { while listener.accept().await.is_ok() {} }),
        };
        assert_eq!(directory.check("twice@b", b"guess").await, undecided);

        let full_queue = directory.turns.acquire_many(MAX_CONNECTIONS as u32).await;
        tokio::time::pause();
        assert_eq!(directory.check_entry("gone@b").await, undecided);
        tokio::time::resume();
        drop(full_queue);
        assert_eq!(directory.check_entry("gone@b").await, undecided);
    }
}

#[tokio::test]
async fn an_idle_connection_that_has_gone_silent_is_no_outage() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let directory = directory_at(&listener);
    // Each connection takes one bind, finds no entry, and then says no more.
    tokio::spawn(async move {
        let mut silent = Vec::new();
        while let Ok((mut socket, _)) = listener.accept().await {
            for (id, tag) in [(1, 0x61), (2, 0x65)] {
                assert!(socket.read(&mut [0; 1024]).await.unwrap() > 0);
                let reply = [0x30, 12, 2, 1, id, tag, 7, 10, 1, 0, 4, 0, 4, 0];
                socket.write_all(&reply).await.unwrap();
            }
            silent.push(socket);
        }
    });
    for address in ["gone@b", "also-gone@b"] {
        assert_eq!(directory.check_entry(address).await, Outcome::Wrong);
    }
}

#[tokio::test]
async fn a_slow_directory_that_takes_no_second_connection_is_no_outage() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let directory = directory_at(&listener);
    tokio::spawn(async move {
        let (mut socket, _) = listener.accept().await.unwrap();
        for (id, tag) in [(1, 0x61), (2, 0x65), (3, 0x61), (4, 0x65)] {
            assert!(socket.read(&mut [0; 1024]).await.unwrap() > 0);
            if id == 3 {
                // This bind is answered only when the client has seen its second connection closed.
                let (mut second, _) = listener.accept().await.unwrap();
                second.shutdown().await.unwrap();
                second.read_to_end(&mut Vec::new()).await.unwrap();
            }
            let reply = [0x30, 12, 2, 1, id, tag, 7, 10, 1, 0, 4, 0, 4, 0];
            socket.write_all(&reply).await.unwrap();
        }
    });
    for address in ["gone@b", "also-gone@b"] {
        assert_eq!(directory.check_entry(address).await, Outcome::Wrong);
    }
}
