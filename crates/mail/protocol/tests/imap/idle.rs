//! IDLE, over a service that wakes sessions at every change.

use std::time::Duration;

use candor_mail::Change;
use candor_protocol::MailService;
use candor_protocol::imap::Settings;
use tokio::time::{Instant, sleep};

use crate::support::{Client, World, change, message};

const MINUTE: Duration = Duration::from_secs(60);
const STILL_HERE: &str = "* OK Still here\r\n";

/// The clock is paused, so a sleep lasts until the sessions have nothing left to do.
async fn settle() {
    sleep(Duration::from_millis(1)).await;
}

async fn start_idling(client: &mut Client) {
    client.send("a IDLE\r\n").await;
    assert!(client.line().await.starts_with("+ "));
    settle().await;
}

async fn idling(world: &World) -> Client {
    let mut client = world.selected().await;
    start_idling(&mut client).await;
    client
}

async fn stay(client: &mut Client, minutes: u32) {
    let began = Instant::now();
    for minute in (2..=minutes).step_by(2) {
        assert_eq!(client.line().await, STILL_HERE);
        assert!(began.elapsed().abs_diff(minute * MINUTE) < Duration::from_secs(1));
    }
    sleep(minutes % 2 * MINUTE).await;
}

async fn finish(client: &mut Client) {
    client.send("DONE\r\n").await;
    assert_eq!(client.responses().await, "a OK Done\r\n");
}

#[tokio::test(start_paused = true)]
async fn arrivals_flags_and_expunges_are_told_as_they_happen() {
    let (world, mut other) = World::with_messages(2).await;
    let mut client = idling(&world).await;
    other.append("INBOX", &message(3)).await;
    assert_eq!(client.line().await, "* 3 EXISTS\r\n");
    other.run("STORE 2 +FLAGS (\\Deleted)").await;
    assert_eq!(
        client.line().await,
        "* 2 FETCH (UID 2 FLAGS (\\Deleted))\r\n"
    );
    other.run("EXPUNGE").await;
    assert_eq!(client.line().await, "* 2 EXPUNGE\r\n");
    finish(&mut client).await;
}

#[tokio::test(start_paused = true)]
async fn news_too_long_for_one_reply_is_told_in_full() {
    let (world, mut other) = World::with_messages(1).await;
    for _ in 0..14 {
        other.run("COPY 1:* INBOX").await;
    }
    let mut client = idling(&world).await;
    other.run("STORE 1:* +FLAGS.SILENT (\\Seen)").await;
    for _ in 0..1 << 14 {
        assert!(client.line().await.ends_with("FLAGS (\\Seen))\r\n"));
    }
    finish(&mut client).await;
}

#[tokio::test(start_paused = true)]
async fn an_idling_session_makes_one_call_and_then_none() {
    let world = World::new();
    let mut client = world.selected().await;
    world.take_calls();
    start_idling(&mut client).await;
    stay(&mut client, 29).await;
    finish(&mut client).await;
    assert_eq!(world.take_calls().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn with_no_folder_selected_only_the_login_is_checked_and_nothing_is_told() {
    let (world, mut other) = World::with_messages(0).await;
    let mut stranger = world.connect(Settings::default()).await;
    stranger.check("IDLE", &["a BAD"]).await;
    let mut client = world.logged_in().await;
    world.take_calls();
    start_idling(&mut client).await;
    assert_eq!(world.take_calls().len(), 1);
    other.append("INBOX", &message(1)).await;
    finish(&mut client).await;
}

#[tokio::test(start_paused = true)]
async fn a_pipelined_done_still_gets_the_news_so_far() {
    let (world, mut other) = World::with_messages(0).await;
    let mut client = world.selected().await;
    other.append("INBOX", &message(1)).await;
    client.send("a IDLE\r\ndone\r\na UNSELECT\r\n").await;
    let responses = client.responses().await;
    assert_eq!(responses, "+ Idling\r\n* 1 EXISTS\r\na OK Done\r\n");
    assert_eq!(client.responses().await, "a OK Done\r\n");
}

#[tokio::test(start_paused = true)]
async fn done_may_come_in_pieces_with_news_between_them() {
    let (world, mut other) = World::with_messages(0).await;
    let mut client = idling(&world).await;
    for (piece, number) in ["D", "ON", "E", "\r"].into_iter().zip(1..) {
        client.send(piece).await;
        settle().await;
        other.append("INBOX", &message(number)).await;
        assert_eq!(client.line().await, format!("* {number} EXISTS\r\n"));
    }
    client.send("\n").await;
    assert_eq!(client.responses().await, "a OK Done\r\n");
}

#[tokio::test(start_paused = true)]
async fn any_other_line_ends_it_as_an_error_and_is_no_command() {
    let world = World::new();
    let mut client = world.selected().await;
    for line in ["a LOGOUT\r\n", "DONE {10+}\r\na LOGOUT\r\n\r\n", "\r\n"] {
        start_idling(&mut client).await;
        client.send(line).await;
        assert_eq!(client.responses().await, "a BAD Expected DONE\r\n");
    }
    start_idling(&mut client).await;
    client.send("D".repeat(10_000)).await;
    assert!(client.responses().await.starts_with("* BYE"));
}

#[tokio::test(start_paused = true)]
async fn a_read_that_is_refused_is_tried_again_ever_more_slowly_and_unasked() {
    let (world, mut other) = World::with_messages(0).await;
    let mut client = idling(&world).await;
    world.fail_after(1);
    other.append("INBOX", &message(1)).await;
    world.take_calls();
    sleep(MINUTE).await;
    assert!((2..15).contains(&world.take_calls().len()));
    world.recover();
    assert_eq!(client.line().await, "* 1 EXISTS\r\n");
    world.take_calls();
    sleep(MINUTE).await;
    assert!(world.take_calls().is_empty());
    assert_eq!(client.line().await, STILL_HERE);

    world.fail_after(0);
    world.stir();
    settle().await;
    finish(&mut client).await;
}

#[tokio::test(start_paused = true)]
async fn deleting_the_account_ends_the_session() {
    let world = World::new();
    let mut client = idling(&world).await;
    world.call(change(Change::DeleteAccount)).await.unwrap();
    let farewell = client.responses().await;
    assert_eq!(farewell, "* BYE The account has been deleted\r\n");
}

#[tokio::test(start_paused = true)]
async fn a_new_idle_puts_off_the_autologout_but_news_does_not() {
    let (world, mut other) = World::with_messages(0).await;
    let mut client = idling(&world).await;
    stay(&mut client, 29).await;
    finish(&mut client).await;
    let began = Instant::now();
    start_idling(&mut client).await;
    other.run("NOOP").await;
    stay(&mut client, 20).await;
    other.append("INBOX", &message(1)).await;
    let responses = client.responses().await;
    let lines = STILL_HERE.repeat(5);
    assert_eq!(
        responses,
        format!("* 1 EXISTS\r\n{lines}* BYE Idle for too long\r\n")
    );
    assert_eq!(began.elapsed().as_secs() / 60, 31);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_never_reads_costs_no_calls_and_is_dropped() {
    let (world, mut other) = World::with_messages(1).await;
    for _ in 0..11 {
        other.run("COPY 1:* INBOX").await;
    }
    let client = idling(&world).await;
    other
        .run("STORE 1:* +FLAGS.SILENT (\\Seen \\Flagged)")
        .await;
    settle().await;
    world.take_calls();
    world.stir();
    sleep(Settings::default().transfer_timeout + MINUTE).await;
    assert!(world.take_calls().is_empty());
    assert!(client.session.is_finished());
}

#[tokio::test(start_paused = true)]
async fn an_idler_with_no_folder_gets_its_lines_too() {
    let mut client = World::new().logged_in().await;
    start_idling(&mut client).await;
    client.send("DO").await;
    stay(&mut client, 5).await;
    client.send("NE\r\n").await;
    assert_eq!(client.responses().await, "a OK Done\r\n");
}
