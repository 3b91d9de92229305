//! Which cluster to use, if the servers belong to several.
//!
//! | the servers that have answered | used |
//! |---|---|
//! | one cluster has the most members among them | that one |
//! | but it is new or not the one that this node last used, and fewer than half of all servers are in it | none: the silent ones may hold the data |
//! | several have as many | the one in use, if it is among them; otherwise none |

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClusterId(pub u64);

/// As `etcdctl` prints it.
impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}", self.0)
    }
}

/// What a server says of itself.
#[derive(Clone, Copy, Debug)]
pub struct Identity {
    pub cluster: ClusterId,
    pub member: u64,
    /// Its cluster has none of our keys, or has them from a snapshot.
    pub is_new: bool,
}

/// A member that has several addresses gets one vote.
fn members_by_cluster(servers: &[Option<Identity>]) -> BTreeMap<ClusterId, BTreeSet<u64>> {
    let mut clusters = BTreeMap::<_, BTreeSet<_>>::new();
    for server in servers.iter().flatten() {
        (clusters.entry(server.cluster).or_default()).insert(server.member);
    }
    clusters
}

/// Whether the servers that have not answered can no longer change the winner.
pub fn has_majority(servers: &[Option<Identity>]) -> bool {
    (members_by_cluster(servers).values()).any(|members| 2 * members.len() > servers.len())
}

pub fn winner(
    servers: &[Option<Identity>],
    in_use: Option<ClusterId>,
    last_used: Option<ClusterId>,
) -> Option<ClusterId> {
    let mut leaders = members_by_cluster(servers);
    let most = leaders.values().map(BTreeSet::len).max()?;
    leaders.retain(|_, members| members.len() == most);
    if in_use.is_some_and(|it| leaders.contains_key(&it)) {
        return in_use;
    }
    let (leader, _) = leaders.pop_first().filter(|_| leaders.is_empty())?;
    let its = Vec::from_iter(servers.iter().flatten().filter(|it| it.cluster == leader));
    let is_known = its.iter().any(|it| !it.is_new) && last_used.is_none_or(|it| it == leader);
    (2 * its.len() >= servers.len() || is_known).then_some(leader)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each word is a server: its cluster's letter, in lower case if that is new, and its
    /// member's digit. A dash is silent.
    fn check(servers: &str, in_use: Option<char>, expected: Option<char>) {
        let id = |letter: char| ClusterId(letter.to_ascii_uppercase().into());
        let parse = |word: &str| match *word.as_bytes() {
            [letter, member] => Some(Identity {
                cluster: id(letter.into()),
                member: member.into(),
                is_new: letter.is_ascii_lowercase(),
            }),
            _ => None,
        };
        let parsed = Vec::from_iter(servers.split(' ').map(parse));
        let found = winner(&parsed, in_use.map(id), None);
        assert_eq!(found, expected.map(id), "{servers}");
    }

    #[test]
    fn the_most_members_win_even_against_the_cluster_in_use() {
        check("b1 A1 A2", None, Some('A'));
        check("B1 A1 A2", Some('B'), Some('A'));
        check("B1 B1 B1 A1 A2", None, Some('A'));
    }

    #[test]
    fn a_tie_changes_nothing() {
        check("B1 A1 -", Some('A'), Some('A'));
        check("B1 A1 -", None, None);
    }

    #[test]
    fn a_new_cluster_needs_half_of_the_servers() {
        check("b1 - -", None, None);
        check("a1 -", None, Some('A'));
        check("A1 - -", None, Some('A'));
    }
}
