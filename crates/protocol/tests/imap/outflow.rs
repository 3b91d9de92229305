use std::time::Duration;

use candor_protocol::imap::{Outflow, Settings};

use crate::support::*;

const LIMIT_BYTES: usize = 8 << 20;

async fn begin_download(world: &World, outflow: &Outflow) -> Client {
    let settings = Settings {
        outflow: outflow.clone(),
        ..Settings::default()
    };
    let mut client = world.connect(settings).await;
    client.log_in().await;
    client.run("EXAMINE INBOX").await;
    client.send("a FETCH 1 BODY[]\r\n").await;
    tokio::time::sleep(Duration::from_millis(1)).await;
    client
}

#[tokio::test(start_paused = true)]
async fn readers_that_never_read_share_a_bound_and_the_oldest_are_dropped() {
    let (world, mut client) = World::with_messages(0).await;
    let (message, outflow) = (filler(3 << 20), Outflow::new(LIMIT_BYTES));
    client.append("INBOX", &message).await;
    let mut stalled = Vec::new();
    for count in 1..=200 {
        stalled.push(begin_download(&world, &outflow).await);
        assert!((1..=LIMIT_BYTES).contains(&outflow.held_bytes()));
        // Far more than would fit if each held a whole piece.
        assert!(count > 30 || !stalled[0].session.is_finished());
    }
    assert!(stalled[0].session.is_finished() && !stalled[199].session.is_finished());
    for mut reader in [begin_download(&world, &outflow).await, stalled.remove(199)] {
        assert!(reader.responses().await.contains(&message));
    }
    drop(stalled);
    tokio::time::sleep(Duration::from_millis(1)).await;
    assert_eq!(outflow.held_bytes(), 0);
}
