mod access;
mod for_good;
mod hidden;
mod message_index;
mod outbox;
mod recent;
mod renewal;
mod repairing;
mod returned_pages;
mod summaries;
mod tails;
mod uploads;
mod validities;

use std::time::Duration;

use candor_replica::NodeId;
use candor_store::{PAGE_BYTES, PageId};

use crate::testing::trio::Trio;
use crate::tests::support::*;
use crate::*;

const SECOND: Duration = Duration::from_secs(1);
const TRY_AGAIN: Result<Answer, Refusal> = Err(Refusal::Unavailable);
const BODY_BYTES: usize = 10_000;
const SUMMARY: PageId = PageId(0);
const BITMAP: PageId = PageId(1);
const DRAFTS: PageId = PageId(2);
const DIRECTORY: PageId = PageId(3);
const RECEIPTS: PageId = PageId(4);
const LEDGER: PageId = PageId(6);

fn letter(mark: u8) -> Change {
    append(NewMessage {
        last_piece: vec![mark; BODY_BYTES].into(),
        ..message(0)
    })
}

/// Ann has the letters `a` and `b`, and Bob has `c`.
fn with_mail() -> (Trio, FolderId) {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN, BOB])).unwrap();
    for (who, mark) in [(ANN, b'a'), (ANN, b'b'), (BOB, b'c')] {
        trio.change(who, letter(mark)).unwrap();
    }
    let Ok(Answer::Folder(inbox)) = trio.ask(ANN, Query::Folder { name: INBOX.into() }) else {
        panic!("no INBOX");
    };
    trio.restart();
    (trio, inbox.id)
}

impl Trio {
    fn page_with(&self, bytes: &[u8]) -> PageId {
        let mut pages = (0..self.active().replica().store().page_count()).map(PageId);
        let holds = |&page: &PageId| {
            self.read_page(page)[..PAGE_BYTES]
                .windows(bytes.len())
                .any(|it| it == bytes)
        };
        pages.find(holds).unwrap()
    }

    fn body_page(&self, mark: u8) -> PageId {
        self.page_with(&[mark; BODY_BYTES])
    }

    fn read(&mut self, who: &str, folder: FolderId, uid: u32) -> Result<Answer, Refusal> {
        let query = Query::Content {
            folder,
            uid: Uid(uid),
            offset: 0,
            length: u64::MAX,
        };
        self.ask(who, query)
    }

    /// For mail that came after a restart of all copies. Its UID is taken modulo the size of a skip.
    fn read_later(&mut self, who: &str, folder: FolderId, uid: u32) -> Result<Answer, Refusal> {
        const MISSING: Result<Answer, Refusal> = Err(Refusal::NoSuchMessage);
        let mut answers = (0..16).map(|skips| self.read(who, folder, uid + skips * SKIPPED_UIDS));
        answers.find(|it| *it != MISSING).unwrap_or(MISSING)
    }

    fn quarantined(&self) -> Vec<String> {
        let mailboxes = self.active().quarantine().mailboxes;
        mailboxes.iter().map(|it| it.address.to_string()).collect()
    }

    fn owners(&self) -> Vec<Option<Owner>> {
        let pages = self.active().quarantine().pages;
        pages.into_iter().map(|page| page.owner).collect()
    }

    fn scrub_until_named(&mut self, pages: usize) {
        self.scrubs = true;
        self.run_until(|trio| trio.owners().into_iter().flatten().count() == pages);
        self.scrubs = false;
    }

    fn add_mailboxes(&mut self, count: usize, mark: u8) {
        let names: Vec<_> = (0..count).map(|it| format!("{it}@example.org")).collect();
        self.change(ANN, create_accounts(&names)).unwrap();
        for name in names {
            self.change(&name, letter(mark)).unwrap();
        }
        self.restart();
    }

    fn messages(&mut self, who: &str) -> u64 {
        match self.ask(who, Query::Usage) {
            Ok(Answer::Usage { messages, .. }) => messages,
            other => panic!("{other:?}"),
        }
    }
}

fn body(mark: u8) -> Result<Answer, Refusal> {
    Ok(Answer::Content(Packed::plain(vec![mark; BODY_BYTES])))
}

#[test]
fn only_the_owner_of_a_lost_page_is_read_only_until_a_source_returns() {
    let (mut trio, inbox) = with_mail();
    let page = trio.body_page(b'a');
    let images = trio.lose(&[page]);
    let asked = trio.now;
    assert_eq!(trio.read(ANN, inbox, 1), TRY_AGAIN);
    assert!(trio.now - asked < 3 * SECOND);
    assert_eq!(trio.quarantined(), [ANN]);
    assert_eq!(trio.active().quarantine().mailboxes[0].pages, [page]);

    let asked = trio.now;
    assert_eq!(trio.read(ANN, inbox, 1), TRY_AGAIN);
    for change in [
        letter(b'd'),
        upload(0),
        add(inbox, set(EVERY), Flags::DELETED),
        Change::Expunge {
            folder: inbox,
            uids: None,
        },
        create_folder("New"),
        Change::SetQuota { bytes: None },
    ] {
        assert_eq!(trio.change(ANN, change), TRY_AGAIN);
    }
    assert_eq!(trio.read(ANN, inbox, 2), body(b'b'));
    assert_eq!(trio.messages(ANN), 2);
    assert_eq!(
        trio.ask(ANN, Query::Quarantined),
        Ok(Answer::Quarantined(true))
    );
    assert_eq!(
        trio.ask(BOB, Query::Quarantined),
        Ok(Answer::Quarantined(false))
    );
    trio.change(BOB, letter(b'e')).unwrap();
    trio.change(ANN, create_accounts(["new@example.org"]))
        .unwrap();
    assert_eq!(trio.now, asked);

    trio.write_page(NodeId((trio.active_node().0 + 1) % 3), page, &images[0]);
    trio.run_until(|trio| trio.active().quarantine() == QuarantineReport::default());
    assert_eq!(trio.read(ANN, inbox, 1), body(b'a'));
    trio.change(ANN, letter(b'd')).unwrap();
    trio.run_for(70 * SECOND);
    assert!(!trio.active().wants_ticks());
}

#[test]
fn a_page_that_no_client_reads_quarantines_its_owner() {
    let (mut trio, _) = with_mail();
    trio.lose(&[trio.body_page(b'c')]);
    trio.scrub_until_named(1);
    assert_eq!(trio.quarantined(), [BOB]);
    assert_eq!(trio.change(BOB, letter(b'd')), TRY_AGAIN);
}

#[test]
fn quarantine_holds_from_the_first_moment_of_a_restart_or_failover() {
    let (mut trio, inbox) = with_mail();
    trio.lose(&[trio.body_page(b'a')]);
    assert_eq!(trio.read(ANN, inbox, 1), TRY_AGAIN);
    trio.restart();
    assert_eq!(trio.change(ANN, letter(b'd')), TRY_AGAIN);
    trio.restart();
    trio.kill(trio.active_node());
    assert_eq!(trio.change(ANN, letter(b'd')), TRY_AGAIN);
    for _ in 0..100 {
        assert_eq!(trio.quarantined(), [ANN]);
        trio.run_for(SECOND / 20);
    }
    assert!(trio.active().quarantine().pages[0].damage.is_some());
}

#[test]
fn changes_wait_for_a_ledger_that_is_slow_to_load() {
    let (mut trio, inbox) = with_mail();
    trio.lose(&[trio.body_page(b'a')]);
    assert_eq!(trio.read(ANN, inbox, 1), TRY_AGAIN);
    let images = trio.lose(&[LEDGER]);
    assert_eq!(trio.read(ANN, inbox, 2), body(b'b'));
    assert!(trio.quarantined().is_empty());
    trio.write_page(trio.active_node(), LEDGER, &images[0]);
    assert_eq!(trio.change(ANN, letter(b'd')), TRY_AGAIN);
    assert_eq!(trio.quarantined(), [ANN]);
}

#[test]
fn a_new_active_lifts_quarantine_when_its_own_disk_has_the_page() {
    let (mut trio, inbox) = with_mail();
    let page = trio.body_page(b'a');
    let images = trio.lose(&[page]);
    assert_eq!(trio.read(ANN, inbox, 1), TRY_AGAIN);
    trio.restart_with(&[page], &images[0]);
    trio.run_for(SECOND / 2);
    trio.change(ANN, letter(b'd')).unwrap();
}

#[test]
fn a_retried_delivery_gets_its_first_answer_and_is_not_made_twice() {
    let (mut trio, inbox) = with_mail();
    let mut call = trio.new_call(ANN, Operation::Change(letter(b'd')));
    let first = trio.call(call.clone());
    let page = trio.body_page(b'a');
    let images = trio.lose(&[page]);
    assert_eq!(trio.read(ANN, inbox, 1), TRY_AGAIN);
    call.id.is_retry = true;
    assert_eq!(trio.call(call.clone()), first);
    trio.write_page(trio.active_node(), page, &images[0]);
    trio.run_until(|trio| trio.quarantined().is_empty());
    assert_eq!(trio.call(call), first);
    assert_eq!(trio.messages(ANN), 3);
}

#[test]
fn a_lost_page_that_is_free_is_healed_and_quarantines_nobody() {
    let (mut trio, inbox) = with_mail();
    let page = trio.body_page(b'a');
    trio.change(ANN, add(inbox, set(1..=1), Flags::DELETED))
        .unwrap();
    trio.change(
        ANN,
        Change::Expunge {
            folder: inbox,
            uids: None,
        },
    )
    .unwrap();
    trio.lose(&[page]);
    trio.scrubs = true;
    trio.run_until(|trio| trio.pending_pages() == 3);
    trio.run_until(|trio| {
        assert!(trio.quarantined().is_empty());
        trio.pending_pages() == 0 && trio.owners().is_empty()
    });
    assert_eq!(trio.read(ANN, inbox, 2), body(b'b'));
}

#[test]
fn a_mailbox_stays_quarantined_for_a_page_that_its_lost_root_was_hiding() {
    let (mut trio, inbox) = with_mail();
    // So many come before Ann that a walk of the whole database is slow to reach her.
    trio.add_mailboxes(400, b'z');
    let (root, page) = (trio.page_with(INBOX.as_bytes()), trio.body_page(b'a'));
    let images = trio.lose(&[root, page]);
    trio.scrub_until_named(2);
    assert_eq!(trio.quarantined(), [ANN]);
    assert!(trio.owners().contains(&Some(Owner::Hidden)));
    assert_eq!(trio.ask(ANN, Query::Open { name: INBOX.into() }), TRY_AGAIN);

    trio.write_page(trio.active_node(), root, &images[0]);
    trio.run_until(|trio| {
        assert_eq!(trio.quarantined(), [ANN]);
        trio.owners().len() == 1
    });
    assert_eq!(trio.read(ANN, inbox, 2), body(b'b'));
}

#[test]
fn accounts_on_a_lost_directory_page_are_told_to_try_again() {
    let (mut trio, _) = with_mail();
    trio.lose(&[DIRECTORY]);
    for who in [ANN, "nobody@example.org"] {
        assert_eq!(trio.ask(who, Query::Account), TRY_AGAIN);
        assert_eq!(trio.change(who, letter(b'd')), TRY_AGAIN);
    }
    assert_eq!(trio.ask(ANN, Query::Accounts { after: None }), TRY_AGAIN);
    let (from, before) = (String::new(), None);
    assert_eq!(trio.owners(), [Some(Owner::Directory { from, before })]);
}

#[test]
fn mail_is_read_when_a_shared_page_is_lost_and_nobody_is_blamed() {
    for (page, owner) in [(BITMAP, Owner::SpaceBitmap), (DRAFTS, Owner::Drafts)] {
        let (mut trio, inbox) = with_mail();
        trio.change(BOB, add(inbox, set(1..=1), Flags::DELETED))
            .unwrap();
        trio.change(
            BOB,
            Change::Expunge {
                folder: inbox,
                uids: None,
            },
        )
        .unwrap();
        trio.change(BOB, upload(0)).unwrap();
        trio.lose(&[page]);
        trio.scrub_until_named(1);
        let asked = trio.now;
        trio.change(ANN, letter(b'd')).unwrap();
        assert_eq!(trio.read(ANN, inbox, 1), body(b'a'));
        assert_eq!((trio.owners(), trio.now), (vec![Some(owner)], asked));
        assert_eq!(
            trio.ask(ANN, Query::Quarantined),
            Ok(Answer::Quarantined(false))
        );
    }
}

#[test]
fn a_lost_ledger_is_written_afresh_and_stops_no_mail() {
    let (mut trio, inbox) = with_mail();
    trio.lose(&[trio.body_page(b'a')]);
    assert_eq!(trio.read(ANN, inbox, 1), TRY_AGAIN);
    trio.lose(&[LEDGER]);
    trio.change(BOB, letter(b'd')).unwrap();
    assert_eq!(trio.read(ANN, inbox, 1), TRY_AGAIN);
    trio.restart();
    assert_eq!(trio.change(ANN, letter(b'e')), TRY_AGAIN);
}

#[test]
fn tidying_leaves_a_quarantined_mailbox_its_uploads() {
    let (mut trio, inbox) = with_mail();
    trio.change(ANN, upload(0)).unwrap();
    trio.change(BOB, upload(0)).unwrap();
    let page = trio.body_page(b'a');
    let images = trio.lose(&[page]);
    assert_eq!(trio.read(ANN, inbox, 1), TRY_AGAIN);
    trio.restart();
    trio.run_for(3601 * SECOND);
    trio.change(BOB, letter(b'd')).unwrap();
    trio.run_for(2 * SECOND);
    assert_eq!(trio.change(BOB, append_uploaded(1)), TRY_AGAIN);

    trio.write_page(trio.active_node(), page, &images[0]);
    trio.run_until(|trio| trio.quarantined().is_empty());
    trio.change(ANN, append_uploaded(1)).unwrap();
}

#[test]
fn a_lost_page_of_an_unfinished_upload_costs_only_that_upload() {
    let (mut trio, _) = with_mail();
    trio.change(ANN, upload(0)).unwrap();
    trio.change(ANN, upload(1)).unwrap();
    trio.restart();
    trio.lose(&[trio.page_with(&text(1, 600))]);
    trio.scrub_until_named(1);
    trio.run_for(SECOND);
    trio.change(ANN, letter(b'd')).unwrap();
    assert_eq!(trio.change(ANN, append_uploaded(2)), TRY_AGAIN);
}

#[test]
fn an_expunge_that_is_half_done_goes_no_further_in_quarantine() {
    let (mut trio, inbox) = with_mail();
    for _ in 0..12 {
        trio.change(ANN, copy(inbox, set(2..=u32::MAX), INBOX, false))
            .unwrap();
    }
    trio.change(ANN, add(inbox, set(2..=u32::MAX), Flags::DELETED))
        .unwrap();
    let page = trio.body_page(b'a');
    let images = trio.lose(&[page]);
    let expunge = Change::Expunge {
        folder: inbox,
        uids: None,
    };
    trio.begin_and_crash(ANN, expunge);
    trio.scrub_until_named(1);
    assert_eq!(trio.ask(ANN, Query::Usage), TRY_AGAIN);

    trio.restart_with(&[page], &images[0]);
    trio.run_until(|trio| trio.quarantined().is_empty());
    assert_eq!(trio.messages(ANN), 1);
}

#[test]
fn the_report_is_bounded_and_its_counts_are_whole() {
    let mut trio = Trio::new();
    trio.add_mailboxes(400, b'a');
    let pages = (0..trio.active().replica().store().page_count()).map(PageId);
    let bodies = pages.filter(|&page| trio.read_page(page)[1000..2000] == [b'a'; 1000]);
    trio.lose(&bodies.collect::<Vec<_>>());
    trio.scrubs = true;
    trio.run_until(|trio| trio.active().quarantine().mailbox_count == 400);
    trio.scrubs = false;
    trio.restart();
    let report = trio.active().quarantine();
    assert_eq!((report.mailbox_count, report.page_count), (400, 400));
    assert_eq!(
        (report.mailboxes.len(), report.pages.len()),
        (MAX_REPORTED, MAX_REPORTED)
    );
}

#[test]
fn a_batch_that_loses_a_page_of_its_spool_shows_nothing_until_a_source_returns() {
    let (mut trio, inbox) = with_mail();
    let (upload, offset, piece) = (UPLOAD, 0, vec![b's'; BODY_BYTES].into());
    trio.change(
        ANN,
        Change::Upload {
            upload,
            offset,
            piece,
            mail_bytes: 0,
        },
    )
    .unwrap();
    trio.restart();
    let page = trio.body_page(b's');
    let images = trio.lose(&[page]);
    let described = BatchMessage {
        uploaded: None,
        structure_bytes: 0,
        last_piece_bytes: BODY_BYTES as u32,
        blocks: Vec::new(),
        flags: Flags::default(),
        date: message(0).date,
    };
    let batch = NewBatch {
        messages: vec![described; 2],
        spool: (UPLOAD, BODY_BYTES as u64),
        end_of_spool: vec![b't'; BODY_BYTES].into(),
    };
    let folder = INBOX.into();
    assert_eq!(
        trio.change(ANN, Change::AppendBatch { folder, batch }),
        Err(Refusal::InDoubt)
    );
    assert_eq!(trio.quarantined(), [ANN]);
    assert_eq!(trio.ask(ANN, Query::Usage), TRY_AGAIN);
    trio.change(BOB, letter(b'd')).unwrap();

    trio.restart_with(&[page], &images[0]);
    trio.run_until(|trio| trio.quarantined().is_empty());
    for (uid, mark) in (1..).zip(*b"abst") {
        assert_eq!(trio.read_later(ANN, inbox, uid), body(mark));
    }
    assert_eq!(trio.messages(ANN), 4);
}
