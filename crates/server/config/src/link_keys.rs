//! What proves a node on its links, beyond `peer_secret`.

use std::collections::{BTreeMap, BTreeSet};

use candor_cluster::{Keyring, LinkKey, PublicLinkKey, Secret};
use candor_replica::NodeId;
use toml::Value;

#[derive(Clone, Default, PartialEq)]
pub struct LinkKeys {
    pub own: Option<LinkKey>,
    pub public: BTreeSet<PublicLinkKey>,
    /// Accepted beside `peer_secret`, while that is being changed.
    pub other_peer_secrets: Vec<[u8; 32]>,
}

impl LinkKeys {
    /// What `node`'s config gets, of all the nodes' private keys.
    pub fn given_to(node: NodeId, all: &BTreeMap<NodeId, LinkKey>) -> Self {
        Self {
            own: all.get(&node).cloned(),
            public: all.iter().map(|(&id, key)| key.public(id)).collect(),
            other_peer_secrets: Vec::new(),
        }
    }

    pub fn keyring(&self) -> Keyring {
        let others = self.other_peer_secrets.iter().copied().map(Secret);
        let keyring = Keyring::new(self.own.as_ref(), others.collect());
        keyring.add(&self.public);
        keyring
    }

    pub(super) fn to_toml(&self) -> String {
        let mut text = String::new();
        if !self.other_peer_secrets.is_empty() {
            let secrets = Vec::from_iter(self.other_peer_secrets.iter().map(hex::encode));
            text += &format!("other_peer_secrets = {}\n", Value::from(secrets));
        }
        if let Some(LinkKey(own)) = &self.own {
            text += "# Proves this node to the others. No other config has it.\n";
            text += &format!("link_key = \"{}\"\n", hex::encode(own));
        }
        if !self.public.is_empty() {
            text += "# A node that is listed here gets a link only with its own `link_key`.\n";
            text += "link_public_keys = [\n";
            for PublicLinkKey(holder, key) in &self.public {
                text += &format!("    [{holder}, \"{}\"],\n", hex::encode(key));
            }
            text += "]\n";
        }
        text
    }
}
