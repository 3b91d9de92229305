//! One account's events, from all nodes.

use std::collections::BTreeSet;

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use candor_events::{KINDS, format_time};
use candor_mail::Address;
use candor_recorder::EventTimes;
use candor_recorder::history::{Extract, Search};
use candor_replica::NodeId;
use futures_util::future::join_all;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::{ANSWER_TIMEOUT, Events, Question};
use crate::routes::Holder;
use crate::{ApiError, Shared};

pub const DEFAULT_LIMIT: usize = 100;
pub const MAX_LIMIT: usize = 1000;
pub(crate) const NAME_LOOKUP_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);
/// The `action` of an account's deletion.
pub(crate) const DELETION: &str = "Delete an account";

#[derive(Serialize, Deserialize)]
pub struct HistoryQuery {
    pub limit: Option<usize>,
    pub event: Option<String>,
    pub since: Option<Timestamp>,
    pub before: Option<Timestamp>,
    pub contains: Option<String>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct EventPage {
    /// Newest first, by each node's own clock.
    pub events: Vec<Map<String, Value>>,
    /// Ask again, with the last one's time as `before`.
    pub more: bool,
    /// The nodes whose events are missing here.
    pub unanswered: Vec<NodeId>,
    /// The address could not be looked up. If it is an account's new name, its events are missing here.
    #[serde(default)]
    pub name_unresolved: bool,
    /// As in [`Extract`].
    pub garbled: u64,
    pub dropped: u64,
}

pub(crate) async fn of_cluster(
    State(admin): Shared,
    Query(query): Query<HistoryQuery>,
) -> Result<Json<EventPage>, ApiError> {
    Ok(Json(admin.events.search(query.checked(None)?, None).await))
}

pub(crate) async fn of_account(
    State(admin): Shared,
    Extension(holder): Extension<Holder>,
    Path(address): Path<String>,
    Query(query): Query<HistoryQuery>,
) -> Result<Json<EventPage>, ApiError> {
    let name: Address = address.parse()?;
    // The history must also be there while the account's database is not.
    let address = tokio::time::timeout(NAME_LOOKUP_TIMEOUT, admin.first_address(&name)).await;
    let address = address.ok().and_then(Result::ok);
    let name_unresolved = address.is_none();
    let address = address.unwrap_or(name.clone());
    let search = Search {
        only_token: holder.domain.map(|it| (holder.name, it)),
        ..query.checked(Some(address.clone()))?
    };
    // A request that could not look the new name up has left its event under that.
    let wants_admin = search.event.as_deref().is_none_or(|it| it == "admin");
    let by_new_name = (name != address && wants_admin).then(|| Search {
        account: Some(name.to_string()),
        event: Some("admin".into()),
        ..search.clone()
    });
    let deletions = Search {
        account: search.account.clone(),
        event: Some("admin".into()),
        contains: Some(DELETION.into()),
        limit: DEFAULT_LIMIT,
        ..Search::default()
    };
    let (mut page, deletions, owed) = tokio::join!(
        admin.events.search(search, by_new_name),
        admin.events.search(deletions, None),
        admin.events.owed_erasure(&address),
    );
    let recorded = (deletions.events.iter())
        .find(|it| it["outcome"] == "ok" && it["action"] == DELETION)
        .and_then(|it| Timestamp::deserialize(&it["time"]).ok());
    // A node that was down may not have erased them yet.
    if let Some(deleted) = recorded.max(owed) {
        page.events.retain(|it| {
            it["event"] == "admin"
                || EventTimes::deserialize(it).is_ok_and(|it| !it.began_by(deleted))
        });
    }
    page.name_unresolved = name_unresolved;
    Ok(Json(page))
}

impl HistoryQuery {
    fn checked(self, account: Option<Address>) -> Result<Search, ApiError> {
        let limit = self.limit.unwrap_or(DEFAULT_LIMIT);
        if !(1..=MAX_LIMIT).contains(&limit) {
            return Err(ApiError::BadRequest(format!(
                "limit is from 1 to {MAX_LIMIT}"
            )));
        }
        if self.event.as_deref().is_some_and(|it| !KINDS.contains(&it)) {
            return Err(ApiError::BadRequest(format!(
                "event is one of {}",
                KINDS.join(", ")
            )));
        }
        let spell = |time| format_time(time).to_string();
        Ok(Search {
            account: account.map(|it| it.to_string()),
            event: self.event,
            since: self.since.map(spell),
            before: self.before.map(spell),
            contains: self.contains,
            limit,
            only_token: None,
        })
    }
}

impl Events {
    /// One page of what either search finds.
    async fn search(&self, search: Search, second: Option<Search>) -> EventPage {
        let (limit, nodes) = (search.limit, self.host.node().nodes());
        let ask = |it| self.ask_each::<Extract>(&nodes, Question::History(it), ANSWER_TIMEOUT);
        let answers = join_all([search].into_iter().chain(second).map(ask)).await;
        let (mut extracts, unanswered): (Vec<_>, Vec<_>) = answers.into_iter().unzip();
        // Each node's losses count once.
        for (_, again) in extracts.iter_mut().skip(1).flatten() {
            (again.garbled, again.dropped) = (0, 0);
        }
        EventPage {
            unanswered: Vec::from_iter(BTreeSet::from_iter(unanswered.concat())),
            ..merge(extracts.into_iter().flatten().map(|it| it.1), limit)
        }
    }
}

/// A line begins with its time, so lines sort by that.
fn merge(extracts: impl IntoIterator<Item = Extract>, limit: usize) -> EventPage {
    let (mut page, mut lines, mut complete_from) = (EventPage::default(), Vec::new(), None);
    for extract in extracts {
        // A node that stopped early has more, which the next page must not pass over.
        complete_from = complete_from.max(extract.lines.last().filter(|_| extract.more).cloned());
        page.garbled += extract.garbled;
        page.dropped += extract.dropped;
        lines.extend(extract.lines);
    }
    page.more = complete_from.is_some() || lines.len() > limit;
    lines.retain(|it| Some(it) >= complete_from.as_ref());
    lines.sort_unstable();
    let newest = lines.iter().rev().take(limit);
    page.events = newest
        .filter_map(|it| serde_json::from_str(it).ok())
        .collect();
    page
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_ends_where_some_node_has_stopped() {
        let extract = |times: &[u8], more| {
            let mut extract = Extract::default();
            extract.lines = times
                .iter()
                .map(|it| format!("{{\"time\":{it}}}"))
                .collect();
            extract.more = more;
            extract
        };
        let page = merge([extract(&[9, 5], true), extract(&[8, 2], false)], 10);
        assert_eq!(
            Vec::from_iter(page.events.iter().map(|it| it["time"].clone())),
            [9, 8, 5]
        );
        assert!(page.more && !merge([extract(&[9, 5], false)], 2).more);
    }
}
