//! Gives the cluster's default folders to every account that this node creates.

use candor_mail::{Change, DefaultFolder, Operation, Request};

use crate::accounts::Accounts;

impl Accounts {
    pub fn set_default_folders(&self, folders: Vec<DefaultFolder>) {
        *self.default_folders.lock() = folders;
    }

    /// `None` if the request stays as it is. Boxed, since every call's future has room for it.
    pub(crate) fn with_default_folders(&self, request: &Request) -> Option<Box<Request>> {
        let Operation::Change(Change::CreateAccounts(new)) = &request.operation else {
            return None;
        };
        let folders = self.default_folders.lock().clone();
        (!folders.is_empty()).then(|| {
            Box::new(Request {
                account: request.account.clone(),
                operation: Operation::Change(Change::CreateAccountsWith(new.clone(), folders)),
                ..*request
            })
        })
    }
}
