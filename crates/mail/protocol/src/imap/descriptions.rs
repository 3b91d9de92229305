//! Asks for the folders that STATUS describes, alone, in a run, or for LIST.

use candor_mail::{Answer, Folder, Operation, Query};

use super::outcome::Failure;
use super::syntax::StatusItem;

/// A MAILBOXID is made from its folder's salt, which takes a further read.
pub fn needs_salts(items: &[StatusItem]) -> bool {
    items.iter().any(|it| matches!(it, StatusItem::MailboxId))
}

pub fn query(names: Vec<String>, with_salts: bool) -> Operation {
    Operation::Query(match with_salts {
        true => Query::FoldersWithSalts { names },
        false => Query::Folders { names },
    })
}

/// The folders that exist, each with its salt. A salt that was not asked for is zero.
pub fn unpack(answer: Answer) -> Result<Vec<(Folder, u64)>, Failure> {
    match answer {
        Answer::Folder(folder) => Ok(vec![(folder, 0)]),
        Answer::Folders(folders) => Ok(folders.into_iter().map(|it| (it, 0)).collect()),
        Answer::FoldersWithSalts(folders, salts) => Ok(folders.into_iter().zip(salts).collect()),
        other => Err(Failure::unexpected(other)),
    }
}
