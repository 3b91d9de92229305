//! Finds out whose a page is. Nothing points from a page back to its owner, so this walks the trees.
//! It reads no body page, and goes past damaged nodes.
//!
//! Writes may go on between steps. A page keeps its owner for as long as it stays damaged, since a
//! new owner would overwrite it. It can only go with its account to the graveyard, which is
//! therefore walked last, or be freed.

use candor_store::{Interrupt, PageId, ReadPages, WritePages};
use candor_tree::value::Value;
use candor_tree::{Stretch, Tree, space};

use crate::account::{directory, graveyard};
use crate::job::stop::unless_damaged;
use crate::job::{Result, Stop};
use crate::quarantine::ledger;
use crate::request::receipts;
use crate::schema::message_index::IndexRoot;
use crate::schema::{keys, records};
use crate::withdrawal::index;
use crate::{Address, Owner, summaries, tails};

/// Few enough that no request notices the step.
const STEP_LEAVES: usize = 32;
/// Most mailboxes are one page, so the next few are loaded together.
const ROOTS_AHEAD: usize = 16;

pub(crate) struct Walk {
    /// The last is walked first. It holds the shared trees, and the trees that one leaf lists.
    stack: Vec<Place>,
}

#[derive(Default)]
pub(crate) struct Findings {
    pub owners: Vec<(PageId, Owner)>,
    /// Those of the owned pages that lie in uploads, with the account and the upload's key.
    pub in_uploads: Vec<(PageId, Address, Vec<u8>)>,
    /// The derived data that has any of the owned pages.
    pub in_derived: Vec<Derived>,
    /// The nodes that could not be looked under.
    pub obstacles: Vec<PageId>,
    /// Those of them that are sought, and that their trees can do without.
    pub dispensable: Vec<Node>,
    /// The sought pages that something refers to, damaged or not.
    pub met: Vec<PageId>,
    pub leaves: usize,
}

/// A tree that is given up as a whole if it has lost a page.
#[derive(Clone)]
pub(crate) enum Derived {
    Summaries(Address),
    MessageIndex,
}

impl Derived {
    fn tree(&self, pages: &mut dyn ReadPages) -> Result<Option<Tree>> {
        match self {
            Self::Summaries(address) => summaries::tree_of(pages, address),
            Self::MessageIndex => index::tree(pages),
        }
    }

    pub fn discard(&self, pages: &mut dyn WritePages) -> Result<()> {
        match self {
            Self::Summaries(address) => summaries::discard(pages, address),
            Self::MessageIndex => index::discard(pages),
        }
    }
}

/// A damaged node of a tree, and a key that leads to it.
pub(crate) struct Node {
    pub page: PageId,
    pub(crate) tree: Tree,
    pub(crate) key: Vec<u8>,
}

struct Place {
    subject: Subject,
    /// As it was when listed.
    tree: Option<Tree>,
    from: Vec<u8>,
}

enum Subject {
    Directory,
    Graveyard,
    Shared(Owner),
    Account(Address),
    Derived(Derived),
    Grave,
}

impl Place {
    fn new(subject: Subject, tree: Option<Tree>) -> Self {
        let from = Vec::new();
        Self {
            subject,
            tree,
            from,
        }
    }

    /// The account or grave may have gone since it was listed, and its root be another's by now.
    fn present_tree(&self, pages: &mut dyn ReadPages) -> Result<Option<Tree>> {
        Ok(match (&self.subject, self.tree) {
            (Subject::Account(address), _) => directory::find(pages, address)?
                .and_then(|listing| listing.root)
                .map(Tree::at),
            (Subject::Derived(it), _) => it.tree(pages)?,
            (Subject::Grave, Some(tree)) => graveyard::holds(pages, tree)?.then_some(tree),
            (_, tree) => tree,
        })
    }

    fn owner(&self, tree: Tree, stretch: &Stretch) -> Owner {
        match &self.subject {
            Subject::Directory => Owner::Directory {
                from: first_text_from(&stretch.start),
                before: stretch.end.as_deref().map(first_text_from),
            },
            Subject::Graveyard => Owner::Graveyard,
            Subject::Shared(owner) => owner.clone(),
            Subject::Account(address) => Owner::Mailbox {
                address: address.clone(),
                root: tree.root(),
            },
            // Derived data goes to the graveyard as soon as it is found to have a lost page.
            Subject::Grave | Subject::Derived(_) => Owner::DeletedMail,
        }
    }

    /// The trees that an entry of this one names.
    fn listed(&self, key: &[u8], value: &[u8]) -> Result<Vec<Self>> {
        let trees = match self.subject {
            Subject::Directory => {
                let (address, listing) = directory::parse(key, value)?;
                vec![
                    (
                        Subject::Account(address.clone()),
                        listing.root.map(Tree::at),
                    ),
                    (
                        Subject::Derived(Derived::Summaries(address)),
                        listing.summaries.map(Tree::at),
                    ),
                ]
            }
            Subject::Graveyard if key == index::ROOT_KEY => {
                let root = records::decode::<IndexRoot>(key, value)?.root;
                vec![(
                    Subject::Derived(Derived::MessageIndex),
                    Some(Tree::at(root)),
                )]
            }
            Subject::Graveyard => vec![(Subject::Grave, graveyard::parse(key))],
            _ => Vec::new(),
        };
        let trees = trees.into_iter().filter(|(_, tree)| tree.is_some());
        Ok(trees
            .map(|(subject, tree)| Self::new(subject, tree))
            .collect())
    }
}

impl Walk {
    pub fn of_database() -> Self {
        let stack = [
            (Subject::Graveyard, graveyard::TREE),
            (Subject::Directory, directory::TREE),
            (Subject::Shared(Owner::Receipts), receipts::TREE),
            (Subject::Shared(Owner::Drafts), Tree::DRAFTS),
            (Subject::Shared(Owner::QuarantineList), ledger::TREE),
        ];
        let stack = stack.map(|(subject, tree)| Place::new(subject, Some(tree)));
        let stack = stack.into();
        Self { stack }
    }

    pub fn of_account(address: Address) -> Self {
        let stack = vec![Place::new(Subject::Account(address), None)];
        Self { stack }
    }

    pub fn is_done(&self) -> bool {
        self.stack.is_empty()
    }

    /// For a tree that makes no sense.
    pub fn skip_tree(&mut self) {
        self.stack.pop();
    }

    /// Goes a little further, and names the owners of the damaged pages that it meets and that are
    /// sought. If it fails, it has gone nowhere.
    pub fn step(
        &mut self,
        pages: &mut dyn ReadPages,
        is_sought: &dyn Fn(PageId) -> bool,
    ) -> Result<Findings> {
        let mut findings = Findings::default();
        while findings.leaves < STEP_LEAVES && !self.is_done() {
            match self.visit_leaf(pages, is_sought, &mut findings) {
                Ok(()) => findings.leaves += 1,
                Err(stop) if findings.leaves == 0 => {
                    let ahead = self.stack.iter().rev().take(ROOTS_AHEAD);
                    for tree in ahead.filter_map(|place| place.tree) {
                        pages.prefetch(tree.root());
                    }
                    return Err(stop);
                }
                Err(_) => break,
            }
        }
        Ok(findings)
    }

    fn visit_leaf(
        &mut self,
        pages: &mut dyn ReadPages,
        is_sought: &dyn Fn(PageId) -> bool,
        findings: &mut Findings,
    ) -> Result<()> {
        let place = self.stack.last_mut().expect("the walk is not done");
        let tree = match place.present_tree(pages) {
            Err(Stop::Interrupted(Interrupt::Damaged(page))) => {
                findings.obstacles.push(page);
                None
            }
            tree => tree?,
        };
        let Some(tree) = tree else {
            self.stack.pop();
            return Ok(());
        };

        let (mut listed, mut bodies) = (Vec::new(), Vec::new());
        let stretch = tree.survey(pages, &place.from, |entry @ (key, value)| {
            listed.push(place.listed(key, value));
            if let Some(key) = keys::value_of(key) {
                let sought = Value::new(tree, key).pages_of_chunk(entry).into_iter();
                let sought = sought.filter(|&page| is_sought(page));
                bodies.extend(sought.map(|page| (page, key.to_vec())));
            }
        })?;
        let listed = listed.into_iter().collect::<Result<Vec<_>>>()?;
        let (mut owners, mut in_uploads) = (Vec::new(), Vec::new());
        let mut met = Vec::from_iter(bodies.iter().map(|(page, _)| *page));
        met.extend(stretch.path.iter().filter(|&&page| is_sought(page)));
        for (page, key) in bodies {
            // Otherwise it has been repaired, or freed and used again.
            if is_damaged(pages, page)? {
                let owner = match unless_damaged(waits_to_be_freed(pages, Value::new(tree, &key)))?
                {
                    Some(true) => Owner::DeletedMail,
                    _ => place.owner(tree, &stretch),
                };
                if let Owner::Mailbox { address, .. } = &owner
                    && key.starts_with(keys::UPLOADS)
                {
                    in_uploads.push((page, address.clone(), key));
                }
                owners.push((page, owner));
            }
        }
        if let Some(&page) = stretch.path.last().filter(|_| stretch.is_damaged) {
            findings.obstacles.push(page);
            owners.extend(is_sought(page).then(|| (page, place.owner(tree, &stretch))));
            let holds_no_mail = matches!(
                place.subject,
                Subject::Grave | Subject::Graveyard | Subject::Shared(Owner::QuarantineList)
            );
            if holds_no_mail && is_sought(page) {
                let key = place.from.clone();
                findings.dispensable.push(Node { page, tree, key });
            }
        }

        if let Subject::Derived(derived) = &place.subject
            && !owners.is_empty()
        {
            findings.in_derived.push(derived.clone());
        }
        findings.met.extend(met);
        findings.owners.extend(owners);
        findings.in_uploads.extend(in_uploads);
        match stretch.end {
            Some(end) => place.from = end,
            None => self.skip_tree(),
        }
        self.stack.extend(listed.into_iter().flatten().rev());
        Ok(())
    }
}

fn waits_to_be_freed(pages: &mut dyn ReadPages, value: Value) -> Result<bool> {
    Ok(tails::is_unused_page(pages, value)? || value.is_discarded(pages)?)
}

/// The key that parts two leaves may end within a letter.
fn first_text_from(key: &[u8]) -> String {
    let lowest_ends: [&[u8]; 5] = [
        b"\x80",
        b"\x80\x80",
        b"\xa0\x80",
        b"\x80\x80\x80",
        b"\x90\x80\x80",
    ];
    let ended = lowest_ends
        .iter()
        .find_map(|end| String::from_utf8([key, end].concat()).ok());
    ended.unwrap_or_else(|| String::from_utf8_lossy(key).into_owned())
}

/// The owner of a page that is in no tree.
pub(crate) fn fixed_owner(page: PageId) -> Option<Owner> {
    match page {
        space::SUMMARY_PAGE => Some(Owner::SpaceSummary),
        _ => space::is_bitmap(page).then_some(Owner::SpaceBitmap),
    }
}

/// It takes a read of the disk, unless the page is known to be damaged or a sound image is in memory.
pub(crate) fn is_damaged(pages: &mut dyn ReadPages, page: PageId) -> Result<bool> {
    Ok(unless_damaged(pages.read(page).map_err(Stop::from))?.is_none())
}
