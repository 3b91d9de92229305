//! Two accounts, of which one is named like a detail of the other.

use std::time::Duration;

use candor_mail::{Account, Address, Change, Operation};
use candor_protocol::lmtp::Settings;
use tokio::time::Instant;

use crate::lmtp::codes;
use crate::service::{Service, user};

fn team() -> Address {
    "u0+team@example.test".parse().unwrap()
}

fn with_both() -> Service {
    let service = Service::with_users(1);
    let account = Account {
        password_hash: String::new(),
        quota_bytes: None,
    };
    let change = Change::CreateAccounts(vec![(team(), account)]);
    service.ask(0, Operation::Change(change));
    service
}

#[tokio::test(start_paused = true)]
async fn a_busy_recipient_does_not_hold_up_its_namesake_for_long() {
    let mut service = with_both();
    for (busy, between, expected) in [
        (user(0), "", "250, 451, 250"),
        (team(), "", "250, 250, 451"),
        (team(), "NOOP\r\n", "250, 250, 250, 451"),
    ] {
        service.busy = Some(busy);
        let [first, second] = [user(0), team()].map(|it| format!("RCPT TO:<{it}>\r\n"));
        let input = format!("MAIL FROM:<a@b>\r\n{first}{between}{second}");
        let began = Instant::now();
        let codes = codes(&service, Settings::default(), input).await;
        let codes = Vec::from_iter(codes.split(", ").map(|it| &it[..3])).join(", ");
        assert_eq!(codes, expected);
        assert!(began.elapsed() < Duration::from_secs(11));
    }
}

#[tokio::test(start_paused = true)]
async fn a_recipient_is_admitted_though_its_namesake_is_not() {
    let mut service = with_both();
    service.greedy = Some(user(0));
    let input = format!("MAIL FROM:<a@b>\r\nRCPT TO:<{}>\r\n", team());
    let codes = codes(&service, Settings::default(), input).await;
    assert!(codes.ends_with(", 250"), "it was refused with the other");
}

#[tokio::test(start_paused = true)]
async fn a_detail_gets_no_pass_of_its_own_and_a_namesake_does_not_use_the_others() {
    let mut service = with_both();
    for (greedy, recipient, code) in [
        (user(0), "u0+other", "451"),
        (user(0), "u0+team+x", "250"),
        (team(), "u0+team+x", "451"),
        (team(), "u0+other", "250"),
    ] {
        service.greedy = Some(greedy);
        let input = format!("MAIL FROM:<a@b>\r\nRCPT TO:<{recipient}@example.test>\r\n");
        let codes = codes(&service, Settings::default(), input).await;
        assert!(codes.contains(&format!(", {code}")), "{recipient}: {codes}");
    }
}
