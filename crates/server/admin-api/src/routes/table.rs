//! Every route. A summary is also the `action` of the route's events.

use candor_cluster::Member;
use candor_config::RepairTable;

use super::Role::{Admin, Anyone, Helpdesk, Operator, ReadOnly};
use super::{Route, openapi, route};
use crate::events::{history, timings};
use crate::scripts;
use crate::user_restore::set_aside;
use crate::*;

#[rustfmt::skip]
pub(super) fn all() -> Vec<Route> {
    let latest = Arc::<shared_answer::SharedAnswer>::default;
    vec![
        route("GET /healthz", Anyone, || async { "ok\n" }, "Whether the process answers"),
        route("GET /readyz", Anyone, health::readiness, "Whether this node should be sent clients"),
        route("GET /metrics", Anyone, scrapes::scrape, "This node's metrics, for Prometheus").with(Arc::<scrapes::LastScrape>::default()),
        route("GET /v1/openapi.json", Anyone, openapi::show, "This API, in OpenAPI 3.1"),

        route("GET /v1/status", ReadOnly, status_parts::whole, "Show every node, database and copy").with(latest()),
        route("GET /v1/overview", ReadOnly, status_parts::overview, "Show the verdict, and each problem").with(latest()),
        route("GET /v1/status/summary", ReadOnly, status_parts::summary, "Show counts, and what is not well").with(latest()),
        route("GET /v1/timings", ReadOnly, timings::show, "Show the last minute's p50 and p99"),
        route("GET /v1/incidents", ReadOnly, incidents::list, "List the faults that disks were caught in"),
        route("GET /v1/quarantine", ReadOnly, quarantine::show, "List the quarantined mailboxes"),
        route("GET /v1/accounts-in-doubt", ReadOnly, doubt::list, "List the databases that may have lost accounts"),
        route("GET /v1/history", Admin, history::of_cluster, "List the events that name no account"),

        route("GET /v1/token", ReadOnly, tokens::show_own, "Show this token's name and role"),
        route("GET /v1/tokens", Admin, tokens::list, "List the named tokens"),
        route("POST /v1/tokens", Operator, tokens::add, "Make a token").takes::<tokens::Named>(),
        route("DELETE /v1/tokens/{name}", Admin, tokens::revoke, "Revoke a token"),

        route("GET /v1/users", Helpdesk, user_list::list, "List accounts"),
        route("POST /v1/users", Admin, users::add, "Add an account").takes::<users::NewUser>(),
        route("POST /v1/passwd-file", Admin, import::run, "Import accounts from a passwd-file").takes::<import::Lines>(),
        route("PUT /v1/test-users", Admin, test_users::ensure, "Make accounts for tests").takes::<test_users::TestUsers>().takes_up_to(test_users::MAX_BYTES),
        route("GET /v1/users/{address}", Helpdesk, users::show, "Show an account"),
        route("DELETE /v1/users/{address}", Admin, users::delete, history::DELETION),
        route("GET /v1/users/{address}/history", Helpdesk, history::of_account, "List an account's events"),
        route("PUT /v1/users/{address}/password", Helpdesk, users::set_password, "Set the password").takes::<users::NewPassword>(),
        route("PUT /v1/users/{address}/quota", Helpdesk, users::set_quota, "Set the quota").takes::<users::NewQuota>(),
        route("POST /v1/users/{address}/suspend", Helpdesk, access::suspend, "Suspend logins"),
        route("POST /v1/users/{address}/resume", Helpdesk, access::resume, "Resume logins"),
        route("GET /v1/users/{address}/app-passwords", Helpdesk, access::list, "List the app passwords"),
        route("POST /v1/users/{address}/app-passwords", Admin, access::add, "Make an app password").takes::<access::NewAppPassword>(),
        route("DELETE /v1/users/{address}/app-passwords/{name}", Helpdesk, access::revoke, "Revoke an app password"),
        route("PUT /v1/users/{address}/special-use", Helpdesk, transfer::set_uses, "Say what a folder is for").takes::<transfer::SpecialUses>(),
        route("POST /v1/users/{address}/restore", Helpdesk, users::restore, "Restore mail from the archive").takes::<user_restore::RestoreUser>(),
        route("POST /v1/users/{address}/transfer", Admin, transfer::call, "Migrate, export or salvage mail"),
        route("POST /v1/users/{address}/rename", Admin, names::rename::run, "Rename an account").takes::<names::rename::NewName>(),
        route("GET /v1/aliases", Helpdesk, names::listing::list, "List aliases"),
        route("POST /v1/aliases", Admin, names::aliases::import, "Import aliases").takes::<names::aliases::NewAliases>(),
        route("GET /v1/aliases/{alias}", Helpdesk, names::listing::show, "Show an alias"),
        route("PUT /v1/aliases/{alias}", Admin, names::aliases::add, "Add an alias").takes::<names::aliases::AliasTarget>(),
        route("DELETE /v1/aliases/{alias}", Admin, names::aliases::delete, "Delete an alias"),
        route("GET /v1/default-folders", ReadOnly, default_folders::show, "Show the folders of new accounts"),
        route("PUT /v1/default-folders", Admin, default_folders::set, "Set the folders of new accounts").takes::<default_folders::DefaultFolders>(),
        route("POST /v1/scripts/check", Admin, scripts::check, "Check a Sieve script").takes::<scripts::CheckScript>(),

        route("GET /v1/holds", Admin, holds::list, "List the accounts that are under a legal hold"),
        route("GET /v1/users/{address}/hold", Admin, holds::show, "Show whether an account is under a legal hold"),
        route("PUT /v1/users/{address}/hold", Admin, holds::place, "Place a legal hold"),
        route("DELETE /v1/users/{address}/hold", Admin, holds::release, "Release a legal hold"),
        route("GET /v1/expiry", ReadOnly, expiry::show, "Show how long mail stays in Trash and Junk"),
        route("PUT /v1/expiry", Admin, expiry::set, "Set how long mail stays in Trash and Junk").takes::<expiry::NewExpiry>(),

        route("GET /v1/databases/{id}/status", ReadOnly, status_parts::database, "Show one database"),
        route("POST /v1/databases/{id}/checkpoint", Admin, chores::checkpoint, "Write out the dirty pages"),
        route("POST /v1/databases/{id}/verify", Admin, chores::verify, "Verify and repair every page"),
        route("POST /v1/databases/{id}/switchover", Admin, switchover::run, "Switch over to another copy").takes::<switchover::Switchover>(),
        route("PUT /v1/databases/{id}/preferred", Admin, switchover::prefer, "Prefer a node for the active copy").takes::<switchover::Preference>(),
        route("POST /v1/databases/{id}/move", Admin, moves::begin, "Move a copy").takes::<moves::MoveCopy>(),
        route("DELETE /v1/databases/{id}/move", Admin, moves::cancel, "Cancel a move"),
        route("POST /v1/databases/{id}/force-activate", Admin, force::run, "Force a database online, or show what that would lose").takes::<force::ForceActivate>(),
        route("GET /v1/databases/{id}/set-aside", ReadOnly, set_aside::list, "List the copies that were set aside"),
        route("POST /v1/databases/{id}/set-aside", Admin, set_aside::run, "Put back mail that was set aside").takes::<set_aside::PutBack>(),
        route("POST /v1/databases/{id}/confirm-accounts", Admin, doubt::confirm, "Confirm that no account is missing"),
        route("POST /v1/databases/{id}/give-up-accounts", Admin, quarantine::give_up_accounts, "Give up the accounts on lost pages").takes::<quarantine::Consent>(),
        route("GET /v1/growth", ReadOnly, growth::show, "Show how far growth is"),
        route("POST /v1/growth", Admin, growth::order, "Add databases").takes::<growth::Grow>(),

        route("GET /v1/fleet", ReadOnly, fleet::show, "Show racks, load and moves"),
        route("POST /v1/rebalance", Admin, |it: Shared| fleet::rebalance(it, true), "Begin to rebalance"),
        route("DELETE /v1/rebalance", Admin, |it: Shared| fleet::rebalance(it, false), "Stop rebalancing"),
        route("POST /v1/nodes", Operator, members::add, "Add a node").takes::<Member>(),
        route("DELETE /v1/nodes/{id}", Admin, crate::removal::remove, "Remove a node").takes::<crate::removal::Removal>(),
        route("POST /v1/nodes/{id}/drain", Admin, fleet::drain, "Drain a node"),
        route("DELETE /v1/nodes/{id}/drain", Admin, fleet::cancel_drain, "Cancel a drain"),
        route("GET /v1/nodes/{id}/safe-to-stop", ReadOnly, stopping::judge, "Whether a node can stop now"),
        route("POST /v1/nodes/{id}/moved", Admin, nodes::moved, "Record a node's new address").takes::<nodes::Move>(),
        route("POST /v1/nodes/{id}/disks/{disk}/{verb}", Admin, disks::order, "Add, replace or retire a disk"),
        route("GET /v1/upgrade", ReadOnly, upgrade::show, "Show where an upgrade stands"),
        route("POST /v1/upgrade/finish", Admin, upgrade::finish, "Finish an upgrade"),
        route("POST /v1/coordinator/vouch", Admin, coordinator::vouch, "Vouch for the coordinator").takes::<coordinator::Vouch>(),
        route("POST /v1/coordinator/not-restored", Admin, coordinator::vouch, "Vouch for the coordinator").takes::<coordinator::Vouch>(),

        route("POST /v1/archive/begin", Admin, archive::begin, "Begin the archive").takes::<archive::BeginArchive>(),
        route("POST /v1/archive/claim", Admin, archive::claim, "Claim the archive for this cluster"),
        route("POST /v1/archive/resume", Admin, archive::resume, "Resume archiving"),
        route("GET /v1/archive/remnants", Admin, crate::remnants::list, "List what no pruning of the archive reaches"),
        route("POST /v1/archive/discard", Admin, crate::remnants::discard, "Destroy one of those remnants").takes::<crate::remnants::Discard>(),
        route("POST /v1/archive/flush", Admin, archive::flush, "Flush the archive"),
        route("POST /v1/databases/{id}/archive/verify", Admin, archive::verify, "Verify a database's archive"),

        route("GET /v1/repair", ReadOnly, repair::show, "Show this node's repair settings"),
        route("PUT /v1/repair", Admin, repair::change, "Change this node's repair settings").takes::<RepairTable>(),
        route("GET /v1/faults", ReadOnly, faults::show, "Show what this node's fault injector did"),
        route("POST /v1/faults", Admin, faults::act, "Make this node's disk lie").takes::<faults::FaultAction>(),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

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
