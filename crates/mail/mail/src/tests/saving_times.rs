use super::support::*;
use crate::schema::{Entry, keys, records};
use crate::*;

impl Lone {
    /// The time of saving, and the stored id.
    fn saved(&mut self, folder: &str, uid: u32) -> (u64, u64) {
        let key = keys::entry(self.open(ANN, folder).folder.id, Uid(uid));
        let tree = self.tree(ANN).unwrap();
        let entry: Entry = self.read(|it| records::require(it, tree, &key)).unwrap();
        (entry.saved_unix_seconds, entry.stored.0)
    }
}

#[test]
fn an_entry_has_the_time_at_which_it_came_into_its_folder() {
    let mut lone = Lone::new(CACHE_BYTES);
    for change in [
        create_accounts([ANN]),
        append(message(9)),
        append(message(9)),
        create_folder("a"),
    ] {
        lone.must(ANN, change);
    }
    let (inbox, start) = (lone.open(ANN, INBOX).folder.id, lone.unix_seconds);
    for _ in 0..12 {
        lone.must(ANN, copy(inbox, set(EVERY), INBOX, false));
    }
    lone.unix_seconds += 60;
    lone.must(ANN, copy(inbox, set(EVERY), "a", false));
    assert_eq!(
        [lone.saved(INBOX, 1), lone.saved(INBOX, 2)],
        [(start, 1), (start, 2)]
    );
    assert_eq!(
        [lone.saved("a", 1), lone.saved("a", 8192)],
        [(start + 60, 1), (start + 60, 2)]
    );
    let (folder, mut uids, mut all) = (lone.open(ANN, "a").folder.id, set(EVERY), Vec::new());
    while !uids.is_empty() {
        let query = Query::SaveDates {
            folder,
            uids: uids.clone(),
        };
        let Ok(Answer::SaveDates { dates, next }) = lone.ask(ANN, query) else {
            panic!("no dates")
        };
        all.extend(dates);
        uids.remove_range(..=next.map_or(u32::MAX, |it| it.0 - 1));
    }
    assert!(
        all.into_iter()
            .eq((1..=8192).map(|it| (Uid(it), start + 60)))
    );
}
