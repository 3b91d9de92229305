//! Addresses and racks of nodes, and when a dead node's copies are rebuilt.

use std::collections::BTreeMap;

use candor_cluster::FirstRacks;
use serde::Deserialize;

const MAX_HOST_BYTES: usize = 255;
const MAX_RACK_NAME_BYTES: usize = 64;
/// Longer than a reboot, since a rebuild copies terabytes.
const DEFAULT_REBUILD_AFTER_SECONDS: u32 = 1800;

#[derive(Clone, Copy, PartialEq, Deserialize, clap::Args)]
#[serde(deny_unknown_fields, default)]
pub struct FleetSettings {
    /// How long a node is dead, or its disk bad, before its copies are rebuilt elsewhere
    #[arg(long = "rebuild-after", value_name = "SECONDS")]
    #[arg(default_value_t = DEFAULT_REBUILD_AFTER_SECONDS)]
    pub rebuild_after_seconds: u32,
}

impl Default for FleetSettings {
    fn default() -> Self {
        Self {
            rebuild_after_seconds: DEFAULT_REBUILD_AFTER_SECONDS,
        }
    }
}

impl FleetSettings {
    pub(super) fn to_toml(self) -> String {
        format!(
            "[fleet]\n\
             # How long a node is dead, or its disk bad, before its copies are rebuilt elsewhere.\n\
             rebuild_after_seconds = {}\n",
            self.rebuild_after_seconds
        )
    }
}

pub fn check_host_and_port(address: &str) -> Result<(), &'static str> {
    let is_sound = address.rsplit_once(':').is_some_and(|(host, port)| {
        let is_host = (1..=MAX_HOST_BYTES).contains(&host.len()) && !host.contains(['/', ' ']);
        is_host && port.parse::<u16>().is_ok_and(|port| port > 0)
    });
    is_sound.then_some(()).ok_or("expected host:port")
}

pub fn check_rack_name(name: &str) -> Result<String, String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_./".contains(&byte);
    match (1..=MAX_RACK_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_allowed) {
        true => Ok(name.to_owned()),
        false => Err(format!(
            "a rack's name has 1 to {MAX_RACK_NAME_BYTES} letters, digits, or any of - _ . /"
        )),
    }
}

/// Numbers the racks from 1, in the order in which they first appear.
pub fn number_racks<'a>(names: impl IntoIterator<Item = &'a String>) -> FirstRacks {
    let mut numbers = BTreeMap::new();
    let number = |name| {
        let next = numbers.len() as u32 + 1;
        *numbers.entry(name).or_insert(next)
    };
    FirstRacks::new(names.into_iter().map(number).collect())
}
