//! Addresses, racks and sites of nodes, and when a dead node's copies are rebuilt.

use serde::Deserialize;

const MAX_HOST_BYTES: usize = 255;
const MAX_NAME_BYTES: usize = 64;
/// Longer than a reboot, since a rebuild copies terabytes.
const DEFAULT_REBUILD_AFTER_SECONDS: u32 = 1800;
const DEFAULT_SITE_CATCH_UP_MBIT: u32 = 10_000;

#[derive(Clone, Copy, PartialEq, Deserialize, clap::Args)]
#[serde(deny_unknown_fields, default)]
pub struct FleetSettings {
    /// How long a node is dead, or its disk bad, before its copies are rebuilt elsewhere
    #[arg(long = "rebuild-after", value_name = "SECONDS")]
    #[arg(default_value_t = DEFAULT_REBUILD_AFTER_SECONDS)]
    pub rebuild_after_seconds: u32,
    /// What copies that catch up may take of the link between two sites, in Mbit/s. 0 is no limit
    #[arg(long, value_name = "MBIT", default_value_t = DEFAULT_SITE_CATCH_UP_MBIT)]
    pub site_catch_up_mbit: u32,
}

impl Default for FleetSettings {
    fn default() -> Self {
        Self {
            rebuild_after_seconds: DEFAULT_REBUILD_AFTER_SECONDS,
            site_catch_up_mbit: DEFAULT_SITE_CATCH_UP_MBIT,
        }
    }
}

impl FleetSettings {
    pub(super) fn to_toml(self) -> String {
        // The usual budget is left out, so that the release before can read the file.
        let budget = match self.site_catch_up_mbit {
            DEFAULT_SITE_CATCH_UP_MBIT => String::new(),
            mbit => format!("site_catch_up_mbit = {mbit}\n"),
        };
        format!(
            "[fleet]\n\
             # How long a node is dead, or its disk bad, before its copies are rebuilt elsewhere.\n\
             rebuild_after_seconds = {}\n{budget}",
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
    check_name("rack", name)
}

/// It is one segment of a path in the admin API.
pub fn check_site_name(name: &str) -> Result<String, String> {
    match name.starts_with(|it: char| it.is_ascii_alphanumeric()) {
        true => check_name("site", name),
        false => Err("a site's name begins with a letter or a digit".into()),
    }
}

fn check_name(kind: &str, name: &str) -> Result<String, String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_./".contains(&byte);
    match (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_allowed) {
        true => Ok(name.to_owned()),
        false => Err(format!(
            "a {kind}'s name has 1 to {MAX_NAME_BYTES} letters, digits, or any of - _ . /"
        )),
    }
}
