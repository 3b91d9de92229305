//! Pages whose space has gone back to the file system.

use candor_disk::{BLOCK_BYTES, Buffer};
use candor_store::{SPARSE_WORDS, make_sparse_if_marked};

use super::*;

const MESSAGES: usize = 80;

fn fill(trio: &mut Trio, who: &str) {
    for _ in 0..MESSAGES {
        trio.change(who, append(message(500_000))).unwrap();
        trio.run_for(SECOND / 10);
    }
}

/// Ann's 40 MB have been deleted.
fn emptied() -> Trio {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN, BOB])).unwrap();
    fill(&mut trio, ANN);
    trio.change(ANN, Change::DeleteAccount).unwrap();
    trio.run_for(20 * SECOND);
    trio
}

fn is_sparse(trio: &mut Trio, page: PageId) -> bool {
    let mut image = Buffer::padded(&trio.read_page(page));
    make_sparse_if_marked(
        &mut image,
        trio.active().replica().store().config().identity,
    );
    image.is_sparse()
}

/// As much of a mark as anyone can know.
fn guessed_mark(page: u64) -> Vec<u8> {
    [&page.to_le_bytes(), SPARSE_WORDS].concat()
}

/// With the number of all pages.
fn returned(trio: &mut Trio) -> (Vec<PageId>, u32) {
    trio.restart();
    let count = trio.active().replica().store().page_count();
    let is_marked = |&page: &PageId| is_sparse(trio, page);
    ((0..count).map(PageId).filter(is_marked).collect(), count)
}

#[test]
fn losing_one_costs_nothing_and_new_mail_takes_them_all_before_the_file_grows() {
    let mut trio = emptied();
    let (pages, count) = returned(&mut trio);
    assert!((1100..1400).contains(&pages.len()), "{}", pages.len());

    trio.lose(&[pages[70]]);
    trio.scrubs = true;
    trio.run_until(|trio| trio.pending_pages() > 0);
    trio.run_until(|trio| {
        assert!(trio.owners().iter().all(Option::is_none));
        trio.pending_pages() == 0
    });
    trio.scrubs = false;

    fill(&mut trio, BOB);
    let (pages, new_count) = returned(&mut trio);
    assert!(
        pages.is_empty() && new_count < count + count / 10,
        "{new_count}"
    );
    assert_eq!(trio.messages(BOB), MESSAGES as u64);
}

#[test]
fn mail_that_guesses_the_number_of_its_page_does_not_pass_for_a_returned_one() {
    let page_of = |length: usize, guess: PageId| {
        let mut trio = Trio::new();
        trio.change(ANN, create_accounts([ANN])).unwrap();
        let body = [vec![b'x'; length], guessed_mark(guess.0.into())].concat();
        let last_piece = body.into();
        let new = NewMessage {
            last_piece,
            ..message(0)
        };
        trio.change(ANN, append(new)).unwrap();
        trio.restart();
        let count = trio.active().replica().store().page_count();
        let found = (0..count).map(PageId).find_map(|page| {
            let bytes = trio.read_page(page).to_vec();
            let at = bytes
                .windows(SPARSE_WORDS.len())
                .position(|it| it == SPARSE_WORDS)?;
            Some((
                page,
                at + SPARSE_WORDS.len(),
                bytes,
                is_sparse(&mut trio, page),
            ))
        });
        found.unwrap()
    };
    let (guess, end, ..) = page_of(4000, PageId(0));
    let (page, _, bytes, has_hole) = page_of(4000 + BLOCK_BYTES - end, guess);
    let (first, rest) = bytes.split_at(BLOCK_BYTES);
    assert!(first.ends_with(&guessed_mark(page.0.into())) && rest.iter().all(|&it| it == 0));
    assert!(!has_hole);
}
