//! Reads a set-aside copy, on whichever node it lies.

use candor_disk::DatabaseId;
use candor_host::{Host, lacks_page};
use candor_login::Meaning;
use candor_mail::{Address, Answer, Offline, Operation, Query, Refusal, Request, Unanswered};
use candor_service::HostService;

use super::SetAsideCopy;
use crate::OperationError;
use crate::user_restore::reader::{Reader, unexpected};

const ACCOUNTS_A_REQUEST: usize = 100;

pub(crate) struct OpenCopy {
    host: Host,
    database: DatabaseId,
    copy: SetAsideCopy,
    pages: Offline,
    is_forked: Option<bool>,
}

impl OpenCopy {
    pub(super) async fn new(
        host: &Host,
        database: DatabaseId,
        copy: &SetAsideCopy,
    ) -> Result<Self, OperationError> {
        let asking = host
            .set_aside()
            .timeline_of_set_aside(copy.node, database, &copy.path);
        let timeline = asking.await.map_err(OperationError::Archive)?;
        Ok(Self {
            host: host.clone(),
            database,
            copy: copy.clone(),
            pages: Offline::new(timeline),
            is_forked: None,
        })
    }

    /// Whether it had parted from the database before the timeline in which it did so ended.
    pub(super) async fn is_forked(&mut self) -> Result<bool, OperationError> {
        if let Some(known) = self.is_forked {
            return Ok(known);
        }
        let SetAsideCopy { node, path } = &self.copy;
        let asking = (self.host)
            .set_aside()
            .forks_within_a_timeline(*node, self.database, path);
        Ok(*self
            .is_forked
            .insert(asking.await.map_err(OperationError::Archive)?))
    }

    pub async fn query(
        &mut self,
        request: &Request,
        query: &Query,
    ) -> Result<Answer, OperationError> {
        let SetAsideCopy { node, path } = &self.copy;
        loop {
            let problem = match self.pages.query(request, query) {
                Ok(reply) => {
                    return Ok((self.host.cold().complete(&request.account, reply.answer)).await?);
                }
                Err(Unanswered::Refused(refusal)) => return Err(refusal.into()),
                Err(Unanswered::Needs(wanted)) => {
                    let read = self
                        .host
                        .set_aside()
                        .read_set_aside(*node, self.database, path, &wanted)
                        .await;
                    match read {
                        Ok(pages) => self.pages.load(pages),
                        Err(problem) => {
                            let is_named = |page: &_| problem == lacks_page(path, *page);
                            let lost = wanted.into_iter().find(is_named);
                            (self.pages).note_lost(lost.ok_or(OperationError::Archive(problem))?);
                        }
                    }
                    continue;
                }
                Err(Unanswered::Lost(page)) => lacks_page(path, page),
                Err(Unanswered::Broken(problem)) => problem,
            };
            return Err(OperationError::Archive(problem));
        }
    }

    /// Where the mail of that name lies. The copy is asked first, since a rename may have been undone.
    pub(super) async fn first_address(
        &mut self,
        cluster: &HostService,
        name: &Address,
    ) -> Result<Address, OperationError> {
        Ok(
            match Reader::SetAside(self, name).ask(Query::Profile(None)).await {
                Ok(Answer::Alias(alias)) => alias.account,
                Err(OperationError::Refused(Refusal::NoSuchAccount)) => {
                    let meaning = Meaning::of(cluster, name).await?;
                    meaning.alias().map_or(name, |it| &it.account).clone()
                }
                // The account's report tells of any damage.
                _ => name.clone(),
            },
        )
    }

    pub(super) async fn accounts(
        &mut self,
        after: Option<Address>,
    ) -> Result<Vec<Address>, OperationError> {
        let query = Query::Accounts { after };
        let request = Request {
            account: "anyone@invalid".parse().expect("a sound address"),
            incarnation: None,
            operation: Operation::Query(query.clone()),
            watch: None,
        };
        let Answer::Accounts(mut accounts) = self.query(&request, &query).await? else {
            return Err(unexpected());
        };
        accounts.truncate(ACCOUNTS_A_REQUEST);
        Ok(accounts)
    }
}
