//! Saves an address's spelling note before the address comes into use, so that no look-up can miss it.

use candor_mail::{Address, Alias, Change, NameEdit, Operation, Refusal, Request};
use futures_util::future::try_join_all;

use crate::HostService;

/// Those that the request may bring into use, and that need a note.
pub(crate) fn new_spellings(request: &Request) -> Vec<&Address> {
    let mut addresses = match &request.operation {
        Operation::Change(
            Change::ReviveAccount { .. }
            | Change::ReviveAs { .. }
            | Change::EditNames(NameEdit::SwapAlias { to: Some(_), .. }),
        ) => vec![&request.account],
        Operation::Change(other) => (other.new_accounts().into_iter().flatten())
            .map(|it| &it.0)
            .collect(),
        Operation::Query(_) => Vec::new(),
    };
    addresses.retain(|it| it.needs_spelling_note());
    addresses
}

impl HostService {
    /// Noting one again changes nothing.
    pub async fn note_spellings(&self, spellings: Vec<&Address>) -> Result<(), Refusal> {
        try_join_all(spellings.into_iter().map(|it| self.note_spelling(it)))
            .await
            .map(drop)
    }

    async fn note_spelling(&self, spelling: &Address) -> Result<(), Refusal> {
        for place in spelling.spelling_notes() {
            let to = Some(Alias::spelling_note(spelling.clone()));
            let swap = Change::EditNames(NameEdit::SwapAlias { from: None, to });
            let request = Request {
                account: place,
                incarnation: None,
                operation: Operation::Change(swap),
                watch: None,
            };
            match self.host.accounts().call_for(request, self).await {
                // Another spelling's note is there.
                Err(Refusal::Invalid(_)) => {}
                noted => return noted.map(drop),
            }
        }
        Err(Refusal::Unavailable)
    }
}
