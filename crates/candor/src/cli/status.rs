//! `candor status`.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use bytesize::ByteSize;
use candor_admin_api::doubt::AccountsInDoubt;
use candor_admin_api::overview::{
    CoordinatorState, NodeRow, NodeState, Overview, ProblemKind, Severity, Supplement, Verdict,
};
use candor_admin_api::status::{ClusterStatus, CopyState, CopySummary, DatabaseStatus};
use candor_process::{complain, say};
use reqwest::StatusCode;

use super::client::{Client, Rejection, Target};
use super::words::{count, name_nodes, table};

/// Beyond these, a screen has room only for counts.
const MAX_NODES_NAMED: usize = 12;
const PROBLEMS_SHOWN_OF_A_KIND: usize = 8;
const NOTES_SHOWN_OF_A_KIND: usize = 3;
const SHOWN_OF_A_KIND_IN_BRIEF: usize = 2;
const SCREEN_LINES: usize = 24;

#[derive(Clone, Copy, PartialEq)]
enum Detail {
    All,
    Usual,
    /// For a large fleet whose usual status overflows a screen.
    Brief,
}

#[derive(clap::Args)]
pub struct Options {
    /// Print the admin API's whole status, as JSON
    #[arg(long)]
    json: bool,
    /// List every database, and up to 50 problems of each kind
    #[arg(long, conflicts_with = "json")]
    all: bool,
    /// Exit with 0 if all is well, 1 if something needs attention, and 2 if mail waits, is in danger, or no node answers
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    target: Target,
}

/// The exit code of `--check`. The reason has been printed.
#[derive(Debug, thiserror::Error)]
#[error("the check failed")]
pub struct CheckFailed(pub u8);

pub async fn run(options: Options) -> anyhow::Result<()> {
    let code = match show(&options).await {
        shown if !options.check => return shown.map(drop),
        Ok(None | Some(Verdict::Ok)) => return Ok(()),
        Ok(Some(Verdict::Attention)) => 1,
        Ok(Some(Verdict::Critical)) => 2,
        Err(error) => {
            say("CRITICAL: The cluster could not be asked.");
            complain(format_args!("candor: {error:#}"));
            2
        }
    };
    Err(CheckFailed(code).into())
}

/// Gives no verdict if none is needed.
async fn show(options: &Options) -> anyhow::Result<Option<Verdict>> {
    let client = options.target.client()?;
    if options.json {
        let answer: serde_json::Value = client.read(&["status"], &()).await?;
        say(format_args!("{answer:#}"));
        if !options.check {
            return Ok(None);
        }
    }
    let mut overview = read_overview(&client).await?;
    if options.all {
        let status: ClusterStatus = client.read(&["status"], &()).await?;
        overview.worst_databases = status.databases;
    }
    if !options.json {
        say(render(&overview, options.all));
    }
    Ok(Some(overview.verdict))
}

async fn read_overview(client: &Client) -> anyhow::Result<Overview> {
    let is_unknown = |it: &Rejection| it.code == StatusCode::NOT_FOUND;
    match client.read(&["overview"], &()).await {
        // During an upgrade, the node that answers may be of a release without the overview.
        Err(error) if error.downcast_ref().is_some_and(is_unknown) => {
            let (status, quarantine, doubt) = tokio::try_join!(
                client.read(&["status"], &()),
                client.read(&["quarantine"], &()),
                client.read::<AccountsInDoubt>(&["accounts-in-doubt"], &()),
            )?;
            let supplement = Supplement {
                quarantine,
                accounts_in_doubt: doubt.databases,
                closed: doubt.closed_to_logins,
                ..Supplement::default()
            };
            Ok(Overview::new(status, supplement))
        }
        answer => answer,
    }
}

pub fn render(overview: &Overview, shows_all: bool) -> String {
    if shows_all {
        return render_with(overview, Detail::All);
    }
    let usual = render_with(overview, Detail::Usual);
    if overview.nodes.len() > MAX_NODES_NAMED && usual.lines().count() > SCREEN_LINES {
        return render_with(overview, Detail::Brief);
    }
    usual
}

fn render_with(overview: &Overview, detail: Detail) -> String {
    let verdict = match overview.verdict {
        Verdict::Ok => "OK",
        Verdict::Attention => "ATTENTION",
        Verdict::Critical => "CRITICAL",
    };
    let coordinator = match overview.coordinator {
        CoordinatorState::Up => "up",
        CoordinatorState::ReadOnly => "READ-ONLY",
        CoordinatorState::Down => "DOWN",
    };
    let databases = &overview.databases;
    let mut head = vec![
        format!("{verdict}: {}", overview.headline),
        format!(
            "Nodes: {} (as node {} sees them)",
            node_states(&overview.nodes),
            overview.answered_by
        ),
        format!(
            "Databases: {} of {} online, {} with every copy healthy",
            databases.online, databases.total, databases.healthy
        ),
        format!("Coordinator: {coordinator}"),
        versions(overview),
    ];
    head.extend(super::sites::summary(&overview.sites));
    let mut parts = vec![head.join("\n"), problems(overview, detail).join("\n")];
    if !overview.worst_databases.is_empty() {
        let header = [
            "DATABASE",
            "STATE",
            "EPOCH",
            "ACTIVE",
            "COPIES",
            "BAD PAGES",
            "REPAIRED",
        ];
        let mut rows = Vec::from_iter(overview.worst_databases.iter().map(row));
        if detail == Detail::Brief {
            rows.truncate(SHOWN_OF_A_KIND_IN_BRIEF);
        }
        let listed = rows.len();
        let mut text = table(header, rows);
        let unwell = databases.total - databases.healthy;
        if let rest @ 1.. = unwell.saturating_sub(listed) {
            text += &format!("\nand {rest} more: see --all");
        }
        parts.push(text);
    }
    if overview.quarantine.page_count > 0 {
        parts.push(super::quarantine::render(
            &overview.quarantine,
            &overview.nodes,
        ));
    }
    parts.retain(|it| !it.is_empty());
    parts.join("\n\n")
}

fn node_states(nodes: &[NodeRow]) -> String {
    let word = |state| match state {
        NodeState::Up => "up",
        NodeState::Draining => "draining",
        NodeState::Suspected => "SUSPECTED",
        NodeState::Down => "DOWN",
    };
    if nodes.len() <= MAX_NODES_NAMED {
        return Vec::from_iter(
            nodes
                .iter()
                .map(|it| format!("{} {}", it.id, word(it.state))),
        )
        .join(", ");
    }
    let mut counts = BTreeMap::<_, u64>::new();
    (nodes.iter()).for_each(|it| *counts.entry(it.state).or_default() += 1);
    let phrase = |(state, number)| format!("{} {}", count(number, "node"), word(state));
    Vec::from_iter(counts.into_iter().map(phrase)).join(", ")
}

fn versions(overview: &Overview) -> String {
    let mut by_version = BTreeMap::<_, Vec<_>>::new();
    for node in &overview.nodes {
        if let Some(version) = &node.version {
            by_version.entry(version).or_default().push(node.id);
        }
    }
    let versions = by_version.iter().map(|(version, nodes)| match nodes.len() {
        _ if by_version.len() == 1 => version.to_string(),
        ..=MAX_NODES_NAMED => format!("{version} on {}", name_nodes(nodes)),
        many => format!("{version} on {many} nodes"),
    });
    let hint = match overview.upgrade.under_way {
        true => ". An upgrade is under way: see `candor upgrade`",
        false => "",
    };
    format!("Version: {}{hint}", Vec::from_iter(versions).join("; "))
}

/// All that concerns one disk stands under its name, at the place of its worst problem.
fn problems(overview: &Overview, detail: Detail) -> Vec<String> {
    let (mut entries, mut disks, mut shown) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
    for problem in &overview.problems {
        let limit = match problem.severity {
            _ if detail == Detail::All => usize::MAX,
            Severity::Attention if detail == Detail::Brief => SHOWN_OF_A_KIND_IN_BRIEF,
            Severity::Note if detail == Detail::Brief && problem.disk.is_some() => 0,
            Severity::Note if overview.nodes.len() > MAX_NODES_NAMED => NOTES_SHOWN_OF_A_KIND,
            _ => PROBLEMS_SHOWN_OF_A_KIND,
        };
        let of_its_kind = shown.entry(problem.kind).or_insert(0);
        if *of_its_kind >= limit {
            continue;
        }
        *of_its_kind += 1;
        if problem.kind == ProblemKind::LastResort && overview.nodes.len() > MAX_NODES_NAMED {
            // The advice is wider than a screen, so its command begins a line.
            entries.push(problem.text.replacen(" `", "\n  `", 1));
            continue;
        }
        let Some((name, sentence)) = problem.disk.and(problem.text.split_once(": ")) else {
            entries.push(problem.text.clone());
            continue;
        };
        let place = *disks.entry(name).or_insert_with(|| {
            entries.push(format!("{name}:"));
            entries.len() - 1
        });
        entries[place] += &format!("\n  {sentence}");
    }
    if let rest @ 1.. = overview.problem_count - shown.values().sum::<usize>() {
        entries.push(format!("and {rest} more of these kinds: see --all"));
    }
    entries
}

fn row(database: &DatabaseStatus) -> [String; 7] {
    let copies = database.copies.iter();
    let detected: u64 = copies.clone().map(|copy| copy.counts.pages_detected).sum();
    let restored = |copy: &CopySummary| copy.counts.pages_repaired - copy.counts.pages_given_up;
    let repaired: u64 = copies.clone().map(restored).sum();
    [
        database.id.to_string(),
        database.state.to_string(),
        database.epoch.to_string(),
        database.active.map_or("-".into(), |node| node.to_string()),
        copies.map(describe).collect::<Vec<_>>().join(", "),
        detected.to_string(),
        repaired.to_string(),
    ]
}

fn describe(copy: &CopySummary) -> String {
    let detail = match copy.state {
        CopyState::CatchingUp if copy.lag_bytes > 0 => {
            format!(" ({} behind)", ByteSize(copy.lag_bytes))
        }
        CopyState::Seeding | CopyState::Repairing => {
            format!(" ({} pages left)", copy.pages_pending)
        }
        CopyState::Healthy if copy.sweeping => " (sweeping)".to_owned(),
        _ => String::new(),
    };
    format!("{} {}{detail}", copy.node, copy.state)
}
