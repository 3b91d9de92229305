//! The way by which one run of a restore changes an account.
//!
//! Its changes are refused once the address has another account, and its messages once a later run
//! has begun, on whichever node. That one lists the account afterwards, so nothing is put back twice.

use candor_mail::NewMessage;
use candor_mail::{AccountId, PutBackIds, Request, Step, TransferId};
use candor_mail::{Address, Answer, Change, Incarnation, Operation, Query, Refusal, Reply};
use candor_protocol::MailService;
use candor_service::HostService;
use candor_store::Epoch;

/// Where its messages go.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Target {
    Folder,
    /// Among what the account's legal hold keeps.
    Hold,
    Withdrawn,
}

#[derive(Clone)]
pub(super) struct Fenced {
    service: HostService,
    incarnation: Incarnation,
    run: TransferId,
    target: Target,
    /// The account notes its message under these ids.
    noted_as: Option<PutBackIds>,
}

impl Fenced {
    pub async fn new(service: &HostService, user: &Address) -> Result<Self, Refusal> {
        let account = service.ask(user, Operation::Query(Query::Account)).await?;
        let Answer::Account(_, incarnation) = account else {
            return Err(Refusal::Unavailable);
        };
        Ok(Self {
            service: service.clone(),
            incarnation,
            target: Target::Folder,
            noted_as: None,
            run: TransferId(getrandom::u64().expect("the system has random numbers")),
        })
    }

    pub fn account_id(&self) -> AccountId {
        self.incarnation.account_id()
    }

    /// For the same account, after its sessions may have been ended.
    pub async fn renewed(self, user: &Address) -> Result<Self, Refusal> {
        let new = Self::new(&self.service, user).await?;
        (new.account_id() == self.account_id())
            .then_some(new)
            .ok_or(Refusal::NoSuchAccount)
    }

    pub fn towards(&self, target: Target) -> Self {
        Self {
            target,
            ..self.clone()
        }
    }

    pub fn noting(&self, noted_as: Option<PutBackIds>) -> Self {
        Self {
            noted_as,
            ..self.clone()
        }
    }

    pub fn timeline(&self) -> Epoch {
        self.incarnation.timeline()
    }

    pub async fn begin(&self, user: &Address) -> Result<(), Refusal> {
        let (transfer, step) = (self.run, Step::BeginRestore);
        self.change(user, Change::Transfer { transfer, step })
            .await
            .map(drop)
    }

    pub async fn change(&self, user: &Address, change: Change) -> Result<Answer, Refusal> {
        self.ask(user, Operation::Change(change)).await
    }

    fn put_back(&self, folder: String, message: NewMessage) -> Change {
        let step = match (self.target, self.noted_as) {
            (Target::Hold, _) => Step::KeepAgain { folder, message },
            (Target::Withdrawn, _) => Step::WithdrawAgain { folder, message },
            (Target::Folder, Some(ids)) => Step::PutBackAndNote {
                folder,
                message,
                ids,
            },
            (Target::Folder, None) => Step::PutBack { folder, message },
        };
        let transfer = self.run;
        Change::Transfer { transfer, step }
    }
}

impl MailService for Fenced {
    async fn call(&self, mut request: Request) -> Result<Reply, Refusal> {
        request.incarnation = Some(self.incarnation);
        if let Operation::Change(Change::Append { folder, message }) = request.operation {
            request.operation = Operation::Change(self.put_back(folder, message));
        }
        self.service.call(request).await
    }
}
