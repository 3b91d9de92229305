//! The queries that can see a mailbox as a lost page has left it.

use serde::{Deserialize, Serialize};

use super::{FolderId, ModSeq, Query, SendingId, Uid, UidSet};

/// Each is the [`Query`] of that name. A query within a query could nest without bound.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Salvaging {
    Names {
        with_subscriptions: bool,
    },
    Origins {
        names: Vec<String>,
    },
    Open {
        name: String,
    },
    Inventory {
        folder: FolderId,
        from: Uid,
    },
    Messages {
        folder: FolderId,
        uids: UidSet,
        content_bytes: u64,
    },
    Content {
        folder: FolderId,
        uid: Uid,
        offset: u64,
        length: u64,
    },
    Outbox {
        only: Option<SendingId>,
    },
    OutboxContent {
        id: SendingId,
        offset: u64,
    },
}

impl Query {
    /// For the queries of an export. Any other stays as it is.
    pub fn for_salvage(self) -> Self {
        Self::Salvage(match self {
            Self::Names {
                with_subscriptions,
                even_if_many: true,
            } => Salvaging::Names { with_subscriptions },
            Self::Origins { names } => Salvaging::Origins { names },
            Self::Open { name } => Salvaging::Open { name },
            Self::Inventory { folder, from } => Salvaging::Inventory { folder, from },
            Self::Messages {
                folder,
                uids,
                changed_since: ModSeq(0),
                with_structure: false,
                content_bytes,
            } => Salvaging::Messages {
                folder,
                uids,
                content_bytes,
            },
            Self::Content {
                folder,
                uid,
                offset,
                length,
            } => Salvaging::Content {
                folder,
                uid,
                offset,
                length,
            },
            Self::Outbox { only } => Salvaging::Outbox { only },
            Self::OutboxContent { id, offset } => Salvaging::OutboxContent { id, offset },
            other => return other,
        })
    }
}

impl Salvaging {
    pub(crate) fn plain(self) -> Query {
        match self {
            Self::Names { with_subscriptions } => Query::Names {
                with_subscriptions,
                even_if_many: true,
            },
            Self::Origins { names } => Query::Origins { names },
            Self::Open { name } => Query::Open { name },
            Self::Inventory { folder, from } => Query::Inventory { folder, from },
            Self::Messages {
                folder,
                uids,
                content_bytes,
            } => Query::Messages {
                folder,
                uids,
                changed_since: ModSeq(0),
                with_structure: false,
                content_bytes,
            },
            Self::Content {
                folder,
                uid,
                offset,
                length,
            } => Query::Content {
                folder,
                uid,
                offset,
                length,
            },
            Self::Outbox { only } => Query::Outbox { only },
            Self::OutboxContent { id, offset } => Query::OutboxContent { id, offset },
        }
    }
}
