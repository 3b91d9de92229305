//! Admin tokens. Each node's config has its own, and only the hashes of the others. So a token can
//! end with its node, and nobody has to change a config.

use std::collections::BTreeSet;

use candor_cluster::{Membership, TokenHash};
use candor_process::random_bytes;
use candor_replica::NodeId;

use super::{Cluster, Keys};

/// Holds the token that is on no node.
pub const OPERATOR: NodeId = NodeId(0);

pub fn new_token() -> String {
    hex::encode(random_bytes::<24>())
}

pub fn token_hash(holder: NodeId, token: &str) -> TokenHash {
    TokenHash(holder, blake3::hash(token.as_bytes()).to_string())
}

impl Keys {
    /// From the operator's, which it does not reveal.
    fn token_of(&self, node: NodeId) -> String {
        let material = format!("{node} {}", self.admin_token);
        hex::encode(&blake3::derive_key("candor node token 1", material.as_bytes())[..24])
    }
}

impl Cluster {
    /// What a node's config gets, if `self` has the operator's token.
    pub fn as_given_to(&self, node: NodeId) -> Self {
        let mut given = self.clone();
        let hashes = (self.members.keys()).map(|&it| token_hash(it, &self.keys.token_of(it)));
        let operators = token_hash(OPERATOR, &self.keys.admin_token);
        given.token_hashes = hashes.chain([operators]).collect();
        given.keys.admin_token = self.keys.token_of(node);
        given
    }

    /// Otherwise it is an older config, or its token was changed by hand, and no other counts.
    pub fn lists_own_token(&self) -> bool {
        let own = &self.keys.admin_token;
        (self.token_hashes.iter()).any(|it| *it == token_hash(it.0, own))
    }

    pub fn is_operators(&self, token: &str) -> bool {
        (self.valid_tokens(&Membership::default())).contains(&token_hash(OPERATOR, token))
    }

    /// A short name for the operator's token, which is of no help in guessing it. There is one, unless
    /// `token_hashes` was edited by hand.
    pub fn operator_seals(&self) -> Vec<String> {
        let key = blake3::derive_key("candor operator seal 1", &self.keys.storage_secret);
        let seal = |it: &TokenHash| {
            hex::encode(&blake3::keyed_hash(&key, it.1.as_bytes()).as_bytes()[..8])
        };
        let all = self.valid_tokens(&Membership::default());
        all.iter().filter(|it| it.0 == OPERATOR).map(seal).collect()
    }

    /// Which repeat of `node add` wrote this config, if there were any.
    pub fn own_serial(&self, me: NodeId, known: &Membership) -> Option<u32> {
        let key = self.link_keys.own.as_ref().map(|it| it.public(me).to_hex());
        let own = key
            .into_iter()
            .chain([token_hash(me, &self.keys.admin_token).1]);
        own.filter_map(|it| known.credential_serials.get(&it).copied())
            .min()
    }

    /// The config has the last word on the nodes that it lists. But a token that was given in place
    /// of a listed one counts as long as that does.
    pub fn valid_tokens(&self, known: &Membership) -> BTreeSet<TokenHash> {
        if !self.lists_own_token() {
            let shared = token_hash(OPERATOR, &self.keys.admin_token);
            let successors = known.reissued.iter().filter(|it| it.0 == shared);
            let all = successors.map(|it| &it.1).chain([&shared]);
            return all.filter(|it| !known.is_revoked(&it.1)).cloned().collect();
        }
        let is_new = |it: &&TokenHash| self.token_hashes.iter().all(|listed| listed.0 != it.0);
        let all = (self.token_hashes.iter()).chain(known.token_hashes.iter().filter(is_new));
        let serial = |it: &TokenHash| known.credential_serials.get(&it.1);
        let listed = (known.reissued.iter()).filter(|it| self.token_hashes.contains(&it.1));
        let listed = Vec::from_iter(listed);
        let reissued = known.reissued.iter().filter(|(first, later)| {
            self.token_hashes.contains(first)
                || (listed.iter()).any(|it| it.0 == *first && serial(&it.1) < serial(later))
        });
        let all = all.chain(reissued.map(|it| &it.1));
        let all = all.filter(|it| !known.is_revoked(&it.1));
        (all.filter(|it| !known.removed.contains(&it.0) && !known.is_replaced(it.0, &it.1))
            .cloned())
        .collect()
    }
}
