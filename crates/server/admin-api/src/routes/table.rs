//! Every route. A summary is also the `action` of the route's events.

use candor_cluster::Member;
use candor_config::RepairTable;

use candor_operations::user_restore::{self, set_aside};
use candor_operations::{forcing, growth};

use super::Role::{Admin, Anyone, Helpdesk, Operator, ReadOnly};
use super::Scope::{Cluster, Domain, Names, NamesWith, NoData};
use super::{Route, openapi, route};
use crate::events::{history, timings};
use crate::operations;
use crate::scripts;

use crate::*;

#[rustfmt::skip]
pub(super) fn all() -> Vec<Route> {
    let latest = Arc::<shared_answer::SharedAnswer>::default;
    vec![
        route("GET /healthz", Anyone, NoData, || async { "ok\n" }, "Whether the process answers"),
        route("GET /readyz", Anyone, NoData, health::readiness, "Whether this node should be sent clients"),
        route("GET /metrics", Anyone, NoData, scrapes::scrape, "This node's metrics, for Prometheus").with(Arc::<scrapes::LastScrape>::default()),
        route("GET /v1/openapi.json", Anyone, NoData, openapi::show, "This API, in OpenAPI 3.1"),

        route("GET /v1/status", ReadOnly, Cluster, status_parts::whole, "Show every node, database and copy").with(latest()),
        route("GET /v1/overview", ReadOnly, Cluster, status_parts::overview, "Show the verdict, and each problem").with(latest()),
        route("GET /v1/status/summary", ReadOnly, Cluster, status_parts::summary, "Show counts, and what is not well").with(latest()),
        route("GET /v1/timings", ReadOnly, Cluster, timings::show, "Show the last minute's p50 and p99"),
        route("GET /v1/incidents", ReadOnly, Cluster, incidents::list, "List the faults that disks were caught in"),
        route("GET /v1/quarantine", ReadOnly, Cluster, quarantine::show, "List the quarantined mailboxes"),
        route("GET /v1/accounts-in-doubt", ReadOnly, Cluster, doubt::list, "List what a forcing or restore has undone"),
        route("GET /v1/history", Admin, Cluster, history::of_cluster, "List the events that name no account"),

        route("GET /v1/token", ReadOnly, NoData, tokens::show_own, "Show this token's name and role"),
        route("GET /v1/tokens", Admin, Cluster, tokens::list, "List the named tokens"),
        route("POST /v1/tokens", Operator, Cluster, tokens::add, "Make a token").takes::<tokens::Named>().records(&["name", "role", "domain"]),
        route("DELETE /v1/tokens/{name}", Admin, Cluster, tokens::revoke, "Revoke a token"),

        route("GET /v1/users", Helpdesk, Domain, user_list::list, "List accounts"),
        route("POST /v1/users", Admin, NamesWith(users::named_in_new_user), users::add, "Add an account").takes::<users::NewUser>(),
        route("POST /v1/passwd-file", Admin, NamesWith(import::named_in_lines), import::run, "Import accounts from a passwd-file").takes::<import::Lines>(),
        route("PUT /v1/test-users", Admin, Cluster, test_users::ensure, "Make accounts for tests").takes::<test_users::TestUsers>().takes_up_to(test_users::MAX_BYTES),
        route("GET /v1/users/{address}", Helpdesk, Names, users::show, "Show an account"),
        route("DELETE /v1/users/{address}", Admin, Names, users::delete, history::DELETION),
        route("GET /v1/users/{address}/history", Helpdesk, Names, history::of_account, "List an account's events").records_looks(),
        route("PUT /v1/users/{address}/password", Helpdesk, Names, users::set_password, "Set the password").takes::<users::NewPassword>(),
        route("PUT /v1/users/{address}/quota", Helpdesk, Names, users::set_quota, "Set the quota").takes::<users::NewQuota>(),
        route("POST /v1/users/{address}/suspend", Helpdesk, Names, access::suspend, "Suspend logins"),
        route("POST /v1/users/{address}/resume", Helpdesk, Names, access::resume, "Resume logins"),
        route("GET /v1/users/{address}/sessions", Helpdesk, Names, sessions::list, "List an account's open sessions").records_looks(),
        route("POST /v1/users/{address}/kick", Helpdesk, Names, sessions::kick, "End an account's sessions"),
        route("GET /v1/users/{address}/script", Helpdesk, Names, active_script::show, "Show an account's scripts and outbox").records_looks(),
        route("DELETE /v1/users/{address}/script", Helpdesk, Names, active_script::switch_off, "Switch the active script off"),
        route("POST /v1/users/{address}/script/allow", Helpdesk, Names, active_script::allow, "Let a script from before a forcing or restore drop and send mail"),
        route("GET /v1/users/{address}/app-passwords", Helpdesk, Names, access::list, "List the app passwords"),
        route("POST /v1/users/{address}/app-passwords", Admin, Names, access::add, "Make an app password").takes::<access::NewAppPassword>().records(&["name"]),
        route("DELETE /v1/users/{address}/app-passwords/{name}", Helpdesk, Names, access::revoke, "Revoke an app password"),
        route("PUT /v1/users/{address}/special-use", Helpdesk, Names, transfer::set_uses, "Say what a folder is for").takes::<transfer::SpecialUses>().records(&["folder", "uses"]),
        route("POST /v1/users/{address}/restore", Helpdesk, Names, operations::restore_user, "Restore mail from the archive").takes::<user_restore::RestoreUser>().records(&["at"]),
        route("POST /v1/users/{address}/transfer", Admin, NamesWith(transfer::allow_only_reading), transfer::call, "Migrate, export or salvage mail"),
        route("POST /v1/users/{address}/rename", Admin, NamesWith(names::rename::new_name), names::rename::run, "Rename an account").takes::<names::rename::NewName>().records(&["to"]),
        route("GET /v1/aliases", Helpdesk, Domain, names::listing::list, "List aliases"),
        route("POST /v1/aliases", Admin, NamesWith(names::aliases::named_in_import), names::aliases::import, "Import aliases").takes::<names::aliases::NewAliases>(),
        route("GET /v1/aliases/{alias}", Helpdesk, Names, names::listing::show, "Show an alias"),
        route("PUT /v1/aliases/{alias}", Admin, NamesWith(names::aliases::named_as_target), names::aliases::add, "Add an alias").takes::<names::aliases::AliasTarget>(),
        route("DELETE /v1/aliases/{alias}", Admin, Names, names::aliases::delete, "Delete an alias"),
        route("GET /v1/default-folders", ReadOnly, Cluster, default_folders::show, "Show the folders of new accounts"),
        route("PUT /v1/default-folders", Admin, Cluster, default_folders::set, "Set the folders of new accounts").takes::<default_folders::DefaultFolders>(),
        route("POST /v1/scripts/check", Admin, Cluster, scripts::check, "Check a Sieve script").takes::<scripts::CheckScript>(),

        route("GET /v1/usage", Helpdesk, Domain, usage::export, "List every account's usage, as lines of JSON"),
        route("GET /v1/domains/{domain}", ReadOnly, Domain, domains::show, "Show a domain's totals and limits"),
        route("PUT /v1/domains/{domain}/limits", Admin, Cluster, domains::set_limits, "Set a domain's limits").takes::<candor_cluster::DomainLimits>().records(&["max_accounts", "max_quota_bytes"]),

        route("POST /v1/messages/find", Admin, Cluster, messages::find, "Find a message in all accounts").takes::<messages::SoughtMessage>().records(&["message_id"]),
        route("POST /v1/messages/withdraw", Admin, Cluster, messages::withdraw, "Withdraw a message from all accounts").takes::<messages::SoughtMessage>().records(&["message_id"]),
        route("POST /v1/messages/reinstate", Admin, Cluster, messages::reinstate, "Reinstate a withdrawn message").takes::<messages::Order>().records(&["order"]),
        route("POST /v1/messages/index", Admin, Cluster, messages::indexer::run_now, "Bring the index of Message-IDs up to date"),

        route("GET /v1/holds", Admin, Cluster, holds::list, "List the accounts that are under a legal hold"),
        route("GET /v1/users/{address}/hold", Admin, Cluster, holds::show, "Show whether an account is under a legal hold"),
        route("PUT /v1/users/{address}/hold", Admin, Cluster, holds::place, "Place a legal hold"),
        route("DELETE /v1/users/{address}/hold", Admin, Cluster, holds::release, "Release a legal hold"),
        route("GET /v1/expiry", ReadOnly, Cluster, expiry::show, "Show how long mail stays in Trash and Junk"),
        route("PUT /v1/expiry", Admin, Cluster, expiry::set, "Set how long mail stays in Trash and Junk").takes::<expiry::NewExpiry>(),

        route("GET /v1/databases/{id}/status", ReadOnly, Cluster, status_parts::database, "Show one database"),
        route("POST /v1/databases/{id}/checkpoint", Admin, Cluster, chores::checkpoint, "Write out the dirty pages"),
        route("POST /v1/databases/{id}/verify", Admin, Cluster, chores::verify, "Verify and repair every page"),
        route("POST /v1/databases/{id}/switchover", Admin, Cluster, switchover::run, "Switch over to another copy").takes::<switchover::Switchover>(),
        route("PUT /v1/databases/{id}/preferred", Admin, Cluster, switchover::prefer, "Prefer a node for the active copy").takes::<switchover::Preference>(),
        route("POST /v1/databases/{id}/move", Admin, Cluster, moves::begin, "Move a copy").takes::<moves::MoveCopy>(),
        route("DELETE /v1/databases/{id}/move", Admin, Cluster, moves::cancel, "Cancel a move"),
        route("POST /v1/databases/{id}/force-activate", Admin, Cluster, operations::force, "Force a database online, or show what that would lose").takes::<forcing::ForceActivate>(),
        route("GET /v1/databases/{id}/set-aside", ReadOnly, Cluster, operations::list_set_aside, "List the copies that were set aside"),
        route("POST /v1/databases/{id}/set-aside", Admin, Cluster, operations::put_back, "Put back mail that was set aside").takes::<set_aside::PutBack>().records(&["user"]),
        route("POST /v1/databases/{id}/confirm-accounts", Admin, Cluster, doubt::confirming::confirm, "Confirm the accounts after a forcing or restore. 202: repeat it once all databases can be read").takes::<doubt::confirming::Confirmation>().records(&["keep"]),
        route("POST /v1/databases/{id}/allow-scripts", Admin, Cluster, doubt::confirming::allow_scripts, "Let the scripts from before a forcing or restore drop and send mail"),
        route("POST /v1/databases/{id}/give-up-accounts", Admin, Cluster, quarantine::give_up_accounts, "Give up the accounts on lost pages").takes::<quarantine::Consent>(),
        route("GET /v1/growth", ReadOnly, Cluster, operations::show_growth, "Show how far growth is"),
        route("POST /v1/growth", Admin, Cluster, operations::grow, "Add databases").takes::<growth::Grow>(),

        route("GET /v1/fleet", ReadOnly, Cluster, fleet::show, "Show racks, load and moves"),
        route("POST /v1/rebalance", Admin, Cluster, |it: Shared| fleet::rebalance(it, true), "Begin to rebalance"),
        route("DELETE /v1/rebalance", Admin, Cluster, |it: Shared| fleet::rebalance(it, false), "Stop rebalancing"),
        route("POST /v1/sites/{name}/gone", Admin, Cluster, |it: Shared, name| crate::sites::set_gone(it, name, true), "Go on without a site"),
        route("DELETE /v1/sites/{name}/gone", Admin, Cluster, |it: Shared, name| crate::sites::set_gone(it, name, false), "Use a site again"),
        route("POST /v1/nodes", Operator, Cluster, members::add, "Add a node").takes::<Member>().records(&["peer", "admin", "rack", "site"]),
        route("DELETE /v1/nodes/{id}", Admin, Cluster, crate::removal::remove, "Remove a node").takes::<crate::removal::Removal>(),
        route("POST /v1/nodes/{id}/drain", Admin, Cluster, fleet::drain, "Drain a node"),
        route("DELETE /v1/nodes/{id}/drain", Admin, Cluster, fleet::cancel_drain, "Cancel a drain"),
        route("GET /v1/nodes/{id}/safe-to-stop", ReadOnly, Cluster, stopping::judge, "Whether a node can stop now"),
        route("POST /v1/nodes/{id}/moved", Admin, Cluster, nodes::moved, "Record a node's new address").takes::<nodes::Move>().records(&["to"]),
        route("POST /v1/nodes/{id}/disks/{disk}/{verb}", Admin, Cluster, disks::order, "Add, replace or retire a disk"),
        route("GET /v1/upgrade", ReadOnly, Cluster, upgrade::show, "Show where an upgrade stands"),
        route("POST /v1/upgrade/finish", Admin, Cluster, upgrade::finish, "Finish an upgrade"),
        route("POST /v1/coordinator/vouch", Admin, Cluster, coordinator::vouch, "Vouch for the coordinator").takes::<coordinator::Vouch>(),
        route("POST /v1/coordinator/not-restored", Admin, Cluster, coordinator::vouch, "Vouch for the coordinator").takes::<coordinator::Vouch>(),

        route("POST /v1/archive/begin", Admin, Cluster, archive::begin, "Begin the archive").takes::<archive::BeginArchive>(),
        route("POST /v1/archive/claim", Admin, Cluster, archive::claim, "Claim the archive for this cluster"),
        route("POST /v1/archive/resume", Admin, Cluster, archive::resume, "Resume archiving"),
        route("GET /v1/archive/remnants", Admin, Cluster, crate::remnants::list, "List what no pruning of the archive reaches"),
        route("POST /v1/archive/discard", Admin, Cluster, crate::remnants::discard, "Destroy one of those remnants").takes::<crate::remnants::Discard>().records(&["name"]),
        route("POST /v1/archive/flush", Admin, Cluster, archive::flush, "Flush the archive"),
        route("POST /v1/databases/{id}/archive/verify", Admin, Cluster, archive::verify, "Verify a database's archive"),
        route("POST /v1/cold/pass", Admin, Cluster, cold::pass, "Do all the cooling that is due"),
        route("POST /v1/cold/verify", Admin, Cluster, cold::verify, "Verify and mend every cold object"),
        route("POST /v1/cold/usage", Admin, Cluster, cold::usage, "Count what each holder of cold mail has"),

        route("GET /v1/repair", ReadOnly, Cluster, repair::show, "Show this node's repair settings"),
        route("PUT /v1/repair", Admin, Cluster, repair::change, "Change this node's repair settings").takes::<RepairTable>(),
        route("GET /v1/faults", ReadOnly, Cluster, faults::show, "Show what this node's fault injector did"),
        route("POST /v1/faults", Admin, Cluster, faults::act, "Make this node's disk lie").takes::<faults::FaultAction>(),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_scope_has_something_to_check() {
        for Route { about, .. } in all() {
            let has_part = |name: &str| about.path.contains(&format!("{{{name}}}"));
            let is_checked = match about.scope {
                Cluster => about.role != Anyone,
                NoData => {
                    about.method == "GET" && !about.path.contains('{') && about.query.is_none()
                }
                Names => has_part("address") || has_part("alias"),
                NamesWith(_) => about.method != "GET",
                Domain => has_part("domain") || about.parameters().contains_key("domain"),
            };
            assert!(is_checked, "{} {}", about.method, about.path);
        }
    }

    #[test]
    fn no_role_below_helpdesk_changes_anything_or_sees_an_account() {
        for Route { about, .. } in all() {
            let is_about_users = about.path.starts_with("/v1/users");
            let least = match about.method.as_str() {
                _ if is_about_users => Helpdesk,
                "GET" if about.path.starts_with("/v1/") && !about.path.ends_with(".json") => {
                    ReadOnly
                }
                "GET" => Anyone,
                _ => Admin,
            };
            assert!(about.role >= least, "{} {}", about.method, about.path);
        }
    }
}
