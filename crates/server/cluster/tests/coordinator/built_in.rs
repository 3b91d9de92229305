//! What only the built-in coordinator has: a file and a secret.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use candor_cluster::{
    BuiltInCoordinator, Coordinator, CoordinatorAddress, CoordinatorError, Secret,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::server::{Kind, SECRET, Server};
use crate::support::*;

async fn serve(file: &Path) -> (Coordinator, JoinHandle<CoordinatorError>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Kind::BuiltIn.client(listener.local_addr().unwrap(), layout());
    let serving = BuiltInCoordinator::serve(listener, file.into(), SECRET);
    (client, tokio::spawn(async { serving.await.unwrap_err() }))
}

async fn failure(server: JoinHandle<CoordinatorError>) -> CoordinatorError {
    timeout(LONG, server).await.expect("it stops").unwrap()
}

#[tokio::test]
async fn any_damage_to_the_file_is_reported_and_the_file_kept() {
    let folder = Kind::BuiltIn.folder();
    let (good, bad) = (folder.path().join("good"), folder.path().join("bad"));
    advance(&serve(&good).await.0).await;
    let whole = fs::read(good).unwrap();
    for offset in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[offset] ^= 1;
        for damaged in [&flipped[..], &whole[..offset]] {
            fs::write(&bad, damaged).unwrap();
            let error = failure(serve(&bad).await.1).await;
            assert!(
                matches!(error, CoordinatorError::DamagedFile { .. }),
                "{error}"
            );
            assert_eq!(fs::read(&bad).unwrap(), damaged);
        }
    }
}

#[tokio::test]
async fn a_swap_that_cannot_be_saved_is_never_acknowledged() {
    let folder = Kind::BuiltIn.folder();
    let file = folder.path().join("coordinator");
    let (client, server) = serve(&file).await;
    let saved = advance(&client).await;
    let obstacle = folder.path().join("coordinator.new");
    fs::remove_file(&obstacle).unwrap();
    fs::create_dir(&obstacle).unwrap();
    assert_unavailable(client.ask(FIRST, swap_request(&saved, &claimed(&saved, 9)))).await;
    assert!(matches!(
        failure(server).await,
        CoordinatorError::File { .. }
    ));
    fs::remove_dir(&obstacle).unwrap();
    fs::write(&obstacle, "half of a draft").unwrap();
    assert_eq!(read(&serve(&file).await.0, FIRST).await, saved);
}

#[tokio::test]
async fn a_swap_that_only_the_draft_has_is_not_acknowledged() {
    let folder = Kind::BuiltIn.folder();
    let file = folder.path().join("coordinator");
    let (client, _server) = serve(&file).await;
    let saved = advance(&client).await;
    fs::remove_file(&file).unwrap();
    fs::create_dir(&file).unwrap();
    assert_unavailable(client.ask(FIRST, swap_request(&saved, &claimed(&saved, 9)))).await;
}

#[tokio::test]
async fn a_swap_gives_the_file_systems_journal_nothing_to_do() {
    let folder = Kind::BuiltIn.folder();
    let file = folder.path().join("coordinator");
    let (client, _server) = serve(&file).await;
    advance(&client).await;
    // Open, so that no other file can get its number.
    let before = fs::File::open(&file).unwrap();
    let bytes = before.metadata().unwrap().len();
    advance(&client).await;
    let after = fs::metadata(&file).unwrap();
    assert_eq!(after.ino(), before.metadata().unwrap().ino());
    assert_eq!(after.len(), bytes);
}

#[tokio::test]
async fn a_write_that_a_crash_cuts_short_loses_no_swap() {
    let folder = Kind::BuiltIn.folder();
    let [file, crashed] = ["file", "crashed"].map(|name| folder.path().join(name));
    let draft = |file: &Path| file.with_added_extension("new");
    let (client, _server) = serve(&file).await;
    let saved = advance(&client).await;
    let whole = fs::read(&file).unwrap();
    fs::write(&crashed, &whole[..whole.len() / 2]).unwrap();
    fs::copy(draft(&file), draft(&crashed)).unwrap();
    assert_eq!(read(&serve(&crashed).await.0, FIRST).await, saved);
    assert_eq!(fs::read(&crashed).unwrap(), whole);
}

#[tokio::test]
async fn a_lost_write_to_the_file_or_its_draft_loses_no_swap() {
    let folder = Kind::BuiltIn.folder();
    let file = folder.path().join("coordinator");
    let (client, _server) = serve(&file).await;
    advance(&client).await;
    let old = fs::read(&file).unwrap();
    let saved = advance(&client).await;
    let new = fs::read(&file).unwrap();
    for (name, in_file, in_draft) in [("file", &old, &new), ("draft", &new, &old)] {
        let lost = folder.path().join(name);
        fs::write(&lost, in_file).unwrap();
        fs::write(lost.with_added_extension("new"), in_draft).unwrap();
        assert_eq!(read(&serve(&lost).await.0, FIRST).await, saved, "{name}");
    }
}

#[tokio::test]
async fn a_file_has_one_server() {
    let folder = Kind::BuiltIn.folder();
    let file = folder.path().join("coordinator");
    let (client, _server) = serve(&file).await;
    advance(&client).await;
    let error = failure(serve(&file).await.1).await;
    assert!(
        matches!(error, CoordinatorError::FileInUse { .. }),
        "{error}"
    );
    advance(&client).await;
}

#[tokio::test]
async fn strangers_are_turned_away() {
    let server = Server::start(Kind::BuiltIn).await;
    let address = CoordinatorAddress::BuiltIn {
        address: server.address.to_string(),
        secret: Secret([0; 32]),
    };
    let stranger = Coordinator::new(address, layout()).unwrap();
    let request = swap_request(&initial(FIRST), &claimed(&initial(FIRST), 1));
    let error = stranger.ask(FIRST, request).await.unwrap_err();
    assert!(error.to_string().contains("secret"), "{error}");
    for greeting in ["", "GET / HTTP/1.0\r\n\r\n"] {
        let mut stream = TcpStream::connect(server.address).await.unwrap();
        stream.write_all(greeting.as_bytes()).await.unwrap();
        assert!(timeout(LONG, stream.read_u8()).await.unwrap().is_err());
    }
    assert_eq!(read(&server.client(), FIRST).await, initial(FIRST));
}
