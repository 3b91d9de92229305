//! The walk that names a page's owner, against an answer found another way.

use std::collections::{BTreeMap, BTreeSet};

use candor_store::{Interrupt, PageId, Payload, ReadPages};
use candor_tree::value::Value;
use candor_tree::{KeyRange, Tree, space};

use super::support::*;
use crate::account::{directory, graveyard};
use crate::job::Stop;
use crate::quarantine::ledger;
use crate::quarantine::owners::{Walk, fixed_owner};
use crate::request::receipts;
use crate::schema::keys;
use crate::*;

const GONE: &str = "gone@example.org";

/// Shows some pages as damaged, and notes which others are read.
struct Spoiled<'p> {
    pages: &'p mut dyn ReadPages,
    damaged: &'p BTreeSet<PageId>,
    read: &'p mut BTreeSet<PageId>,
}

impl ReadPages for Spoiled<'_> {
    fn read(&mut self, page: PageId) -> Result<&Payload, Interrupt> {
        if self.damaged.contains(&page) {
            return Err(Interrupt::Damaged(page));
        }
        self.read.insert(page);
        self.pages.read(page)
    }

    fn prefetch(&mut self, _: PageId) {}
}

#[derive(Default)]
struct Walked {
    owners: BTreeMap<PageId, Owner>,
    read: BTreeSet<PageId>,
}

fn walk(lone: &mut Lone, damaged: &BTreeSet<PageId>, mut between: impl FnMut(&mut Lone)) -> Walked {
    let (mut walk, mut walked) = (Walk::of_database(), Walked::default());
    while !walk.is_done() {
        let findings = lone.read(|pages| {
            let read = &mut walked.read;
            let pages = &mut Spoiled {
                pages,
                damaged,
                read,
            };
            walk.step(pages, &|page| damaged.contains(&page))
        });
        walked.owners.extend(findings.unwrap().owners);
        between(lone);
    }
    let fixed = damaged
        .iter()
        .filter_map(|&page| Some((page, fixed_owner(page)?)));
    walked.owners.extend(fixed);
    walked
}

fn long_name(number: usize) -> String {
    format!("{}{number:04}@example.org", "n".repeat(250))
}

/// With every kind of owner, a directory of several leaves, and a mailbox of several levels.
fn varied_database() -> (Lone, Vec<String>) {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    let mut names: Vec<_> = (0..150).map(long_name).collect();
    lone.must(ANN, create_accounts(&names));
    lone.must(ANN, create_accounts([GONE]));
    for (index, name) in names.iter().enumerate().step_by(7) {
        lone.must(name, append(message(index * 300)));
    }
    for number in 0..600 {
        let structure = text(1, if number % 100 == 0 { 9000 } else { 1500 });
        let bytes = if number % 40 == 0 { 40_000 } else { 900 };
        lone.must(
            ANN,
            append(NewMessage {
                structure,
                ..message(bytes)
            }),
        );
    }
    lone.expunge(ANN, inbox, set(30..=130));
    for who in [BOB, GONE, &names[1]] {
        lone.must(who, upload(0));
    }
    lone.must(BOB, append_uploaded(1));
    lone.must(GONE, append_uploaded(1));
    lone.must(&names[2], append(message(300_000)));
    lone.must(BOB, append(message(100_000)));
    lone.expunge(BOB, inbox, set(2..=2));
    names.extend([ANN, BOB].map(String::from));
    (lone, names)
}

/// A tree's nodes, and its body pages.
fn pages_of(lone: &mut Lone, tree: Tree) -> (BTreeSet<PageId>, BTreeSet<PageId>) {
    let listed = lone.read(|pages| {
        let (mut nodes, mut bodies, mut values) =
            <(BTreeSet<_>, BTreeSet<_>, BTreeSet<_>)>::default();
        tree.check(pages, |page| _ = nodes.insert(page))?;
        let mut cursor = tree.forward(KeyRange::all());
        while let Some((key, _)) = cursor.next(pages)? {
            values.extend(keys::value_of(key).map(<[u8]>::to_vec));
        }
        for key in values {
            Value::new(tree, &key).visit_pages(pages, |page| _ = bodies.insert(page))?;
        }
        Ok((nodes, bodies))
    });
    listed.unwrap()
}

fn is_leaf(lone: &mut Lone, node: PageId) -> bool {
    lone.read(|pages| Ok(pages.read(node)?[0] == 0)).unwrap()
}

fn mailbox(lone: &mut Lone, name: &str) -> Option<Owner> {
    let (address, root) = (address(name), lone.tree(name)?.root());
    Some(Owner::Mailbox { address, root })
}

#[test]
fn the_owner_of_every_page_is_named_when_that_page_is_damaged() {
    let (mut lone, names) = varied_database();
    let gone = lone.tree(GONE).unwrap();
    lone.must(GONE, Change::DeleteAccount);
    let expunged = lone.tree(&names[2]).unwrap();
    let inbox = lone.open(&names[2], INBOX).folder.id;
    lone.expunge(&names[2], inbox, EVERY.take(1).collect());

    let mut trees = vec![
        (receipts::TREE, Owner::Receipts),
        (graveyard::TREE, Owner::Graveyard),
        (ledger::TREE, Owner::QuarantineList),
        (Tree::DRAFTS, Owner::Drafts),
        (gone, Owner::DeletedMail),
    ];
    for name in &names {
        trees.extend(lone.tree(name).zip(mailbox(&mut lone, name)));
    }
    let mut expected = BTreeMap::from([
        (PageId(0), Owner::SpaceSummary),
        (PageId(1), Owner::SpaceBitmap),
    ]);
    let mut all_bodies = BTreeSet::new();
    for (tree, owner) in trees {
        let (nodes, bodies) = pages_of(&mut lone, tree);
        expected.extend(
            nodes
                .iter()
                .chain(&bodies)
                .map(|&page| (page, owner.clone())),
        );
        if tree == expunged {
            assert!(!bodies.is_empty());
            expected.extend(bodies.iter().map(|&page| (page, Owner::DeletedMail)));
        }
        all_bodies.extend(bodies);
    }
    let directory = pages_of(&mut lone, directory::TREE).0;
    let usage = lone.read(|pages| Ok(space::usage(pages)?)).unwrap();
    assert!(directory.len() > 3 && usage.free > 0);
    assert_eq!(
        expected.len() + directory.len(),
        (usage.high_water - usage.free) as usize
    );

    for page in (0..usage.high_water).map(PageId) {
        let damaged = BTreeSet::from([page]);
        let mut walked = walk(&mut lone, &damaged, |_| {});
        assert!(walked.read.is_disjoint(&all_bodies));
        let found = walked.owners.remove(&page);
        if !directory.contains(&page) {
            assert_eq!(found.as_ref(), expected.get(&page), "page {page}");
            continue;
        }
        let Some(Owner::Directory { from, before }) = found else {
            panic!("page {page} is the directory's, not {found:?}");
        };
        for name in &names {
            let read = &mut BTreeSet::new();
            let listing = lone.read(|pages| {
                let pages = &mut Spoiled {
                    pages,
                    damaged: &damaged,
                    read,
                };
                directory::find(pages, &address(name))
            });
            let is_hidden = matches!(listing, Err(Stop::Interrupted(Interrupt::Damaged(_))));
            let is_in_range = *name >= from && before.as_ref().is_none_or(|end| name < end);
            assert_eq!(is_hidden, is_in_range);
        }
    }
}

#[test]
fn the_walk_gets_past_damaged_nodes_to_the_pages_beyond() {
    let (mut lone, names) = varied_database();
    let mut expected = BTreeMap::new();
    let ann = lone.tree(ANN).unwrap();
    let mut leaves = pages_of(&mut lone, ann).0;
    leaves.retain(|&page| is_leaf(&mut lone, page));
    assert!(leaves.len() > 1);
    let owner = mailbox(&mut lone, ANN).unwrap();
    expected.extend(leaves.into_iter().map(|page| (page, owner.clone())));
    for name in [BOB, &names[147]] {
        expected.insert(
            lone.tree(name).unwrap().root(),
            mailbox(&mut lone, name).unwrap(),
        );
    }
    let mut damaged: BTreeSet<_> = expected.keys().copied().collect();
    let bob = lone.tree(BOB).unwrap();
    damaged.extend(pages_of(&mut lone, bob).1.first());
    assert_eq!(walk(&mut lone, &damaged, |_| {}).owners, expected);
}

#[test]
fn writes_between_steps_hide_no_page_from_the_walk() {
    let (mut lone, names) = varied_database();
    let (mut expected, inbox) = (BTreeMap::new(), lone.open(ANN, INBOX).folder.id);
    for (name, owner) in [
        (ANN, mailbox(&mut lone, ANN)),
        (&names[147], Some(Owner::DeletedMail)),
    ] {
        let tree = lone.tree(name).unwrap();
        let bodies = pages_of(&mut lone, tree).1;
        expected.extend(
            bodies
                .into_iter()
                .map(|page| (page, owner.clone().unwrap())),
        );
    }
    let (damaged, mut step) = (expected.keys().copied().collect(), 0);
    let walked = walk(&mut lone, &damaged, |lone| {
        if step == 0 {
            lone.must(&names[147], Change::DeleteAccount);
        }
        // None of these messages has a body page, and their leaves merge.
        if step < 3 {
            let small = (step * 200..step * 200 + 200).filter(|uid| uid % 20 != 1);
            lone.expunge(ANN, inbox, small.collect());
        }
        let new = (0..60).map(|at| long_name(1000 + step as usize * 60 + at));
        lone.must(ANN, create_accounts(new));
        step += 1;
    });
    assert!(step >= 3);
    assert_eq!(walked.owners, expected);
}

#[test]
fn salvage_lists_a_folder_whose_marks_are_lost() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.fill(inbox, 2000);
    // These push its marks off the first leaf.
    for number in 0..400 {
        let folder = format!("{number:060}");
        lone.must(ANN, create_folder(&folder));
        let message = message(1);
        lone.must(ANN, Change::Append { folder, message });
    }
    lone.must(ANN, create_folder("Last"));
    lone.must(ANN, copy(inbox, set(EVERY), "Last", false));
    let folder = lone.open(ANN, "Last").folder.id;
    let (name, none) = ("Last".to_owned(), BTreeSet::new());
    let names = vec![name.clone()];
    let [all, others] = [Query::Open { name }, Query::Origins { names }]
        .map(|query| salvage(&mut lone, query, &none).1);
    let mut marks = &all - &others;
    marks.retain(|&page| is_leaf(&mut lone, page));
    assert!(!marks.is_empty());
    let listed = salvage_list(&mut lone, folder, &marks);
    assert!(listed.iter().map(|it| it.uid.0).eq(1..=2000));
}

#[test]
fn salvage_lists_the_messages_whose_runs_are_lost_and_says_which_they_are() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    let arrival = NewMessage {
        flags: flags(Flags::DRAFT | Flags::DELETED, &[]),
        ..message(1)
    };
    (0..3000).for_each(|_| _ = lone.must(ANN, append(arrival.clone())));
    let (tree, key) = (lone.tree(ANN).unwrap(), keys::flag_chunk(inbox, 12));
    let stretch = lone.read(|pages| Ok(tree.survey(pages, &key, |_| {})?));
    let leaf = BTreeSet::from_iter(stretch.unwrap().path.pop());
    let query = Query::Messages {
        folder: inbox,
        uids: UidSet::from([1600, 3000]),
        changed_since: ModSeq(0),
        with_structure: false,
        content_bytes: 0,
    };
    let Answer::Messages { messages, .. } = salvage(&mut lone, query, &leaf).0 else {
        panic!("no messages");
    };
    let listed = Vec::from_iter(messages.iter().map(|it| (it.modseq, it.flags.system)));
    assert_eq!(
        listed,
        [
            (ModSeq::LOST, Flags::DRAFT),
            (ModSeq(3001), arrival.flags.system)
        ]
    );
}

/// Also gives the pages that were read.
fn salvage(
    lone: &mut Lone,
    query: Query,
    damaged: &BTreeSet<PageId>,
) -> (Answer, BTreeSet<PageId>) {
    let request = lone.new_call(ANN, Operation::Query(Query::Nothing)).request;
    let (query, mut read) = (query.for_salvage(), BTreeSet::new());
    let reply = lone.read(|pages| {
        let read = &mut read;
        let pages = &mut Spoiled {
            pages,
            damaged,
            read,
        };
        crate::request::query(pages, &request, &query, candor_store::Epoch(0), 0, true)
    });
    (reply.unwrap().answer, read)
}

fn salvage_list(lone: &mut Lone, folder: FolderId, damaged: &BTreeSet<PageId>) -> Vec<Message> {
    let (mut listed, mut next) = (Vec::new(), Some(Uid(1)));
    while let Some(from) = next {
        let Answer::Messages {
            messages,
            next: rest,
        } = salvage(lone, Query::Inventory { folder, from }, damaged).0
        else {
            panic!("no messages");
        };
        listed.extend(messages);
        next = rest;
    }
    listed
}
