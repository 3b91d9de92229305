//! How the sets of nodes and databases have changed since the cluster was made.

use std::collections::{BTreeMap, BTreeSet};

use candor_replica::NodeId;
use candor_store::Epoch;
use serde::{Deserialize, Serialize};

use crate::PublicLinkKey;

/// It only grows, and no id is used twice. So whatever a coordinator or a disk has forgotten comes
/// back by merging, in any order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Membership {
    pub added: BTreeMap<NodeId, Member>,
    pub removed: BTreeSet<NodeId>,
    /// Level 5. How often an added node's own config has changed its rack, and the latest.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub later_racks: BTreeMap<NodeId, (u64, Option<String>)>,
    /// Level 7. The same for its site.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub later_sites: BTreeMap<NodeId, (u64, String)>,
    /// Level 7. How often each site was declared gone, or back. So it is odd while the site is gone.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub site_changes: BTreeMap<String, u64>,
    /// Of the nodes that were added.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub token_hashes: BTreeSet<TokenHash>,
    /// A node's first token, and one that it got when it was added again. Or a token that all nodes
    /// shared, and the one that replaced it at a removal.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub reissued: BTreeSet<(TokenHash, TokenHash)>,
    /// Of the nodes that were added.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub link_keys: BTreeSet<PublicLinkKey>,
    /// Level 5. For the token hashes and public link keys of a node that was added again, in
    /// hexadecimal: which repeat gave each, from zero.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub credential_serials: BTreeMap<String, u32>,
    /// Level 5. The highest of those that each node has run with. All lower ones have ended.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub serials_in_use: BTreeMap<NodeId, u32>,
    /// How often each node's drain has begun or ended. So it is odd while the node drains.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub drain_changes: BTreeMap<NodeId, u64>,
    /// The same for rebalancing. It is counted from level 4 on.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rebalance_changes: Option<u64>,
    /// How often the order to grow has changed, and the number of databases while it stands. Level 4.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub growth_order: Option<GrowthOrder>,
    /// Level 4.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expiry: Option<ExpiryOrder>,
    /// Level 4. Then a forcing or a restore may have undone a legal hold.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_had_holds: bool,
    /// Level 7. Then a change that adds to a domain must look for that domain's limits.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_had_domain_limits: bool,
    /// Their numbers follow those of the layout.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub added_databases: Vec<crate::AddedDatabase>,
    /// The highest timeline that accounts have left for a lower one. Every forcing goes above it. Level 4.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub highest_source_timeline: Option<Epoch>,
    /// Level 5.
    #[serde(skip_serializing_if = "crate::ValidityMarks::is_empty")]
    pub validities: crate::ValidityMarks,
    /// Level 4.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub default_folders: Option<DefaultFoldersOrder>,
    /// By their hashes. `None` once revoked, which a shared `admin_token` can be too.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub named_tokens: BTreeMap<String, Option<NamedToken>>,
    /// Level 5. The seal of the operator's token, for the named tokens that were stored without one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seal_of_older_tokens: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedToken {
    pub name: String,
    pub role: String,
    pub created_unix_seconds: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GrowthOrder {
    pub changes: u64,
    pub to: Option<u32>,
}

/// How long mail stays in Trash and Junk. Of two orders, the one after more changes holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ExpiryOrder {
    pub changes: u64,
    pub trash_seconds: Option<u64>,
    pub junk_seconds: Option<u64>,
    /// When each last got a period after having none. Earlier releases did not record these.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trash_since_unix_seconds: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub junk_since_unix_seconds: Option<u64>,
}

/// Who holds an admin token, and its hash in hexadecimal.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenHash(pub NodeId, pub String);

/// The folders of new accounts. Of two orders, the one after more changes holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DefaultFoldersOrder {
    pub changes: u64,
    pub folders: Vec<OrderedFolder>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OrderedFolder {
    pub name: String,
    /// Such as `sent`.
    #[serde(default)]
    pub uses: Vec<String>,
    pub subscribed: bool,
}

/// Where others reach a node, as `host:port`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub peer: String,
    pub admin: String,
    /// Without one, the node is a rack of its own.
    pub rack: Option<String>,
    /// Its data centre. Level 7.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
}

impl Membership {
    /// Returns whether anything was new. An entry that both have stays as it is here, unless it is revoked there.
    pub fn merge(&mut self, other: &Self) -> bool {
        let size = |it: &Self| {
            let credentials = it.token_hashes.len() + it.reissued.len() + it.link_keys.len();
            it.added.len() + it.removed.len() + it.added_databases.len() + credentials
        };
        let before = size(self);
        for (&node, member) in &other.added {
            self.added.entry(node).or_insert_with(|| member.clone());
        }
        let new = other
            .added_databases
            .iter()
            .skip(self.added_databases.len());
        self.added_databases.extend(new.cloned());
        self.removed.extend(&other.removed);
        self.token_hashes.extend(other.token_hashes.iter().cloned());
        self.reissued.extend(other.reissued.iter().cloned());
        self.link_keys.extend(&other.link_keys);
        let mut has_later_order = other.rebalance_changes > self.rebalance_changes;
        self.rebalance_changes = self.rebalance_changes.max(other.rebalance_changes);
        has_later_order |= other.growth_order > self.growth_order;
        self.growth_order = self.growth_order.max(other.growth_order);
        has_later_order |= other.expiry > self.expiry;
        self.expiry = self.expiry.max(other.expiry);
        has_later_order |= other.has_had_holds && !self.has_had_holds;
        self.has_had_holds |= other.has_had_holds;
        has_later_order |= other.has_had_domain_limits && !self.has_had_domain_limits;
        self.has_had_domain_limits |= other.has_had_domain_limits;
        for (&node, &changes) in &other.drain_changes {
            let own = self.drain_changes.entry(node).or_default();
            has_later_order |= changes > *own;
            *own = changes.max(*own);
        }
        if other.default_folders > self.default_folders {
            self.default_folders.clone_from(&other.default_folders);
            has_later_order = true;
        }
        has_later_order |= self.validities.merge(other.validities);
        let has_higher_source = other.highest_source_timeline > self.highest_source_timeline;
        if has_higher_source {
            self.highest_source_timeline = other.highest_source_timeline;
        }
        for (hash, token) in &other.named_tokens {
            if self
                .named_tokens
                .get(hash)
                .is_none_or(|own| own.is_some() && token.is_none())
            {
                self.named_tokens.insert(hash.clone(), token.clone());
                has_later_order = true;
            }
        }
        if self.seal_of_older_tokens.is_none() && other.seal_of_older_tokens.is_some() {
            self.seal_of_older_tokens
                .clone_from(&other.seal_of_older_tokens);
            has_later_order = true;
        }
        has_later_order |= keep_highest(&mut self.credential_serials, &other.credential_serials);
        has_later_order |= keep_highest(&mut self.serials_in_use, &other.serials_in_use);
        has_later_order |= keep_highest(&mut self.later_racks, &other.later_racks);
        has_later_order |= keep_highest(&mut self.later_sites, &other.later_sites);
        has_later_order |= keep_highest(&mut self.site_changes, &other.site_changes);
        has_later_order || has_higher_source || before != size(self)
    }

    /// In its latest rack and site.
    pub fn added_member(&self, node: NodeId) -> Option<Member> {
        let mut member = self.added.get(&node)?.clone();
        if let Some((_, rack)) = self.later_racks.get(&node) {
            member.rack.clone_from(rack);
        }
        if let Some((_, site)) = self.later_sites.get(&node) {
            member.site = Some(site.clone());
        }
        Some(member)
    }

    pub fn is_site_gone(&self, site: &str) -> bool {
        self.site_changes.get(site).is_some_and(|it| it % 2 == 1)
    }

    pub fn set_site_gone(&mut self, site: &str, is_gone: bool) {
        if self.is_site_gone(site) != is_gone {
            let changes = self.site_changes.entry(site.to_owned()).or_default();
            *changes = changes.saturating_add(1);
        }
    }

    /// Whether the node has since run with a token and key from a later `node add`.
    pub fn is_replaced(&self, node: NodeId, credential: &str) -> bool {
        let serials = self
            .credential_serials
            .get(credential)
            .zip(self.serials_in_use.get(&node));
        serials.is_some_and(|(serial, in_use)| serial < in_use)
    }

    /// Only the tokens, and their revocations.
    pub fn tokens(&self) -> Self {
        Self {
            token_hashes: self.token_hashes.clone(),
            reissued: self.reissued.clone(),
            named_tokens: self.named_tokens.clone(),
            ..Self::default()
        }
    }

    /// Without anything that makes a token count.
    pub fn without_grants(&self) -> Self {
        let mut rest = Self {
            token_hashes: BTreeSet::new(),
            reissued: BTreeSet::new(),
            ..self.clone()
        };
        rest.named_tokens.retain(|_, token| token.is_none());
        rest
    }

    pub fn is_revoked(&self, hash: &str) -> bool {
        self.named_tokens.get(hash) == Some(&None)
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// Returns whether `own` has changed.
fn keep_highest<Key: Ord + Clone, Value: Ord + Clone>(
    own: &mut BTreeMap<Key, Value>,
    other: &BTreeMap<Key, Value>,
) -> bool {
    let mut has_changed = false;
    for (key, value) in other {
        if own.get(key) < Some(value) {
            own.insert(key.clone(), value.clone());
            has_changed = true;
        }
    }
    has_changed
}
