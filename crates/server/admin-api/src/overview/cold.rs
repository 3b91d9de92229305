//! What is wrong with cold mail, and a line on how much there is.

use std::collections::BTreeMap;

use bytesize::ByteSize;
use candor_cold::Role;

use super::Severity::{Attention, Critical, Note};
use super::{Problem, ProblemKind};
use crate::cold::ColdStatus;
use crate::status::ClusterStatus;
use crate::words::{count, name_nodes};

const DIFFERENT_STORES: &str = "The nodes do NOT ALL HAVE THE SAME COLD STORE, so no check of it counts. \
    Give them all one `url` under [cold], and one folder there.";

pub(super) fn add_problems(status: &ClusterStatus, problems: &mut Vec<Problem>) {
    let Some(cold) = &status.cold else {
        return;
    };
    let problem = |severity, text| Problem::new(severity, ProblemKind::Cold, text);
    let mut by_account = BTreeMap::<_, u64>::new();
    for lost in &cold.lost {
        *by_account.entry(&lost.account).or_default() += 1;
    }
    for (account, messages) in by_account {
        let messages = count(messages, "cold message");
        problems.push(problem(Critical, format!(
            "NO HOLDER CAN SUPPLY {messages} of {account}. `candor cold status` names the objects, and \
             `candor user salvage` the messages."
        )));
    }
    if cold.lost.is_empty() && cold.lost_messages > 0 {
        let messages = count(cold.lost_messages, "cold message");
        problems.push(problem(
            Critical,
            format!("NO HOLDER CAN SUPPLY {messages}. Run `candor cold verify`."),
        ));
    }
    let own = || cold.holders.iter().filter(|it| it.role != Role::Former);
    let has_mail = cold.census.messages > 0 || cold.databases_counted < status.databases.len();
    let has_no_holder = |node| own().all(|it| it.failing_for.contains(node));
    let severity = match has_mail && own().flat_map(|it| &it.failing_for).any(has_no_holder) {
        true => Critical,
        false => Attention,
    };
    for holder in own() {
        problems.extend(holder.problem.iter().map(|why| {
            let (role, url, nodes) = (holder.role, &holder.url, name_nodes(&holder.failing_for));
            problem(
                severity,
                format!("Cold mail's {role} at {url} FAILS for {nodes}, so cooling waits: {why}."),
            )
        }));
    }
    if own().all(|it| it.problem.is_none()) {
        problems.extend(cold.stalls.iter().map(|it| {
            let text = format!(
                "Database {}: some cold mail's work was left undone: {}.",
                it.database, it.problem
            );
            problem(Attention, text).of([it.database])
        }));
    }
    let unchecked = status
        .databases
        .len()
        .saturating_sub(cold.databases_checked);
    let mut warnings = Vec::new();
    if has_mail && own().all(|it| it.role != Role::Store) {
        warnings.push(
            "Cold mail has NO COLD STORE, so one store's fault can lose it: see [cold].".to_owned(),
        );
    }
    if cold.stores_differ {
        warnings.push(DIFFERENT_STORES.to_owned());
    }
    let is_usable = own().count() > 0 && own().all(|it| it.problem.is_none());
    let is_filled = unchecked == 0 && cold.databases_settling == 0 && cold.lost_messages == 0;
    for former in cold.holders.iter().filter(|it| it.role == Role::Former) {
        match is_usable && is_filled {
            true => problems.push(problem(
                Note,
                format!(
                    "Today's mail no longer needs the former holder at {}.",
                    former.url
                ),
            )),
            false if has_mail => warnings.push(format!(
                "Cold mail still DEPENDS ON the former holder at {}.",
                former.url
            )),
            false => {}
        }
    }
    if cold.census.messages > 0 && unchecked > 0 && own().count() > 0 {
        let databases = count(unchecked as u64, "database");
        warnings.push(format!(
            "Some cold mail may have one holder, until the check of {databases} is done."
        ));
    }
    if let Some(site) = cold.only_site() {
        warnings.push(format!(
            "Both holders of cold mail are in site {site}, whose loss would lose that mail."
        ));
    }
    problems.extend(warnings.into_iter().map(|it| problem(Attention, it)));
    problems.push(problem(Note, summary(cold)));
}

fn summary(ColdStatus { census, .. }: &ColdStatus) -> String {
    format!(
        "Cold mail: {}, {} of {} in all. {} is settling.",
        count(census.messages, "message"),
        ByteSize(census.bytes),
        ByteSize(census.mail_bytes),
        ByteSize(census.settling_bytes),
    )
}
