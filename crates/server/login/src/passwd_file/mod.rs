//! Reads Dovecot's passwd-file: `user:password:uid:gid:gecos:home:shell:extra fields`.

#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, HashSet};

use candor_mail::{Address, BadAddress};
use candor_text::{Flaw, Text};
use serde::{Deserialize, Serialize};

use super::{BadPassword, Secret};

/// To pass over one of these would let in somebody whom Dovecot keeps out.
const RESTRICTIONS: [&str; 6] = [
    "allow_nets",
    "allow_real_nets",
    "deny",
    "fail",
    "noauthenticate",
    "nologin",
];

const FIELD_SUFFIXES: [&str; 4] = ["", "default", "protected", "remove"];

/// What Dovecot's configuration says about the file.
#[derive(Clone, Default, clap::Args, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Defaults {
    /// For passwords that name no {SCHEME} [default: CRYPT]
    #[arg(long)]
    pub scheme: Option<String>,
    /// For user names that have none
    #[arg(long)]
    pub domain: Option<String>,
}

#[derive(Default)]
pub struct PasswdFile<'a> {
    pub entries: Vec<Entry<'a>>,
    pub bad_lines: Vec<BadLine>,
    /// The extra fields that mean nothing here.
    pub ignored: BTreeSet<&'a str>,
}

pub struct Entry<'a> {
    pub line: &'a str,
    pub address: Address,
    pub secret: Secret,
    pub quota_bytes: Option<u64>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("line {number}: {problem}")]
pub struct BadLine {
    pub number: usize,
    problem: Problem,
}

#[derive(Debug, PartialEq, thiserror::Error)]
enum Problem {
    #[error(transparent)]
    Text(#[from] Flaw),
    #[error(transparent)]
    Address(#[from] BadAddress),
    #[error("an earlier line has the same address")]
    Repeated,
    #[error(transparent)]
    Password(#[from] BadPassword),
    #[error("expected a quota such as userdb_quota_rule=*:storage=2G")]
    Quota,
    #[error(
        "expected extra fields such as name=value after the seventh colon; is a line end missing?"
    )]
    ExtraField,
    #[error("Candor cannot enforce `{0}`")]
    Restricted(&'static str),
}

impl<'a> PasswdFile<'a> {
    pub fn parse(text: &'a Text, defaults: &Defaults) -> Self {
        Self::of_lines((1..).zip(text.unchecked().lines()), defaults)
    }

    /// Some of a file's lines, each with its number.
    pub fn of_lines(lines: impl Iterator<Item = (usize, &'a str)>, defaults: &Defaults) -> Self {
        let (mut file, mut seen) = (Self::default(), HashSet::new());
        for (number, line) in lines {
            if line.trim().is_empty() || line.starts_with('#') {
                continue;
            }
            match file.entry(line, defaults, &mut seen) {
                Ok(entry) => file.entries.push(entry),
                Err(problem) => file.bad_lines.push(BadLine { number, problem }),
            }
        }
        file
    }

    fn entry(
        &mut self,
        line: &'a str,
        defaults: &Defaults,
        seen: &mut HashSet<Address>,
    ) -> Result<Entry<'a>, Problem> {
        candor_text::check(line)?;
        let mut fields = line.splitn(8, ':');
        let (address, password) = (address(line, defaults)?, fields.nth(1).unwrap_or_default());
        if !seen.insert(address.clone()) {
            return Err(Problem::Repeated);
        }
        let secret = Secret::import(password, defaults.scheme.as_deref())?;
        // A quota that a missing colon has put in the wrong field would be lost without a word.
        if fields
            .by_ref()
            .take(5)
            .any(|it| it.contains("userdb_quota"))
        {
            return Err(Problem::Quota);
        }
        let quota_bytes = self.extra_fields(fields.next().unwrap_or_default())?;
        Ok(Entry {
            line,
            address,
            secret,
            quota_bytes,
        })
    }

    /// Gives the quota. To Dovecot, one of zero is none.
    fn extra_fields(&mut self, fields: &'a str) -> Result<Option<u64>, Problem> {
        let mut quota = 0;
        for field in fields.split_whitespace() {
            let (name, value) = field.split_once('=').unwrap_or((field, ""));
            // Dovecot allows a suffix, as in `nologin:protected`.
            let (stem, suffix) = name.split_once(':').unwrap_or((name, ""));
            if let Some(name) = RESTRICTIONS.iter().find(|it| **it == stem) {
                return Err(Problem::Restricted(name));
            }
            // Ignored names are printed, so another user's line must not pass for one.
            if !is_field_name(stem) || !FIELD_SUFFIXES.contains(&suffix.trim_end_matches(':')) {
                return Err(Problem::ExtraField);
            }
            // As in `storage=1 G`, which would otherwise give a tiny quota.
            if quota > 0 && bytes(&format!("1{field}"), 1).is_ok() {
                return Err(Problem::Quota);
            }
            match value.strip_prefix("*:") {
                Some(limits) if name.starts_with("userdb_quota_rule") => {
                    for limit in limits.split(':') {
                        match limit.split_once('=').ok_or(Problem::Quota)? {
                            ("storage", size) => quota = bytes(size, 1024)?,
                            ("bytes", size) => quota = bytes(size, 1)?,
                            (other, _) => drop(self.ignored.insert(other)),
                        }
                    }
                }
                _ if name == "userdb_quota_storage_size" => quota = bytes(value, 1)?,
                _ => drop(self.ignored.insert(name)),
            }
        }
        Ok((quota > 0).then_some(quota))
    }
}

/// Of the account that a line names, whatever else is wrong with it.
pub fn address(line: &str, defaults: &Defaults) -> Result<Address, BadAddress> {
    let user = line.split(':').next().unwrap_or_default();
    match &defaults.domain {
        Some(domain) if !user.contains('@') => format!("{user}@{domain}").parse(),
        _ => user.parse(),
    }
}

fn is_field_name(name: &str) -> bool {
    (name.bytes()).all(|it| it.is_ascii_alphanumeric() || b"_-+./".contains(&it))
}

/// `bare_unit` is for a number without a unit.
fn bytes(size: &str, bare_unit: u64) -> Result<u64, Problem> {
    let digits = size.bytes().take_while(u8::is_ascii_digit).count();
    let unit = match size[digits..].to_ascii_uppercase().as_str() {
        "UNLIMITED" if digits == 0 => return Ok(0),
        "" => bare_unit,
        "B" => 1,
        "K" | "KB" | "KIB" => 1 << 10,
        "M" | "MB" | "MIB" => 1 << 20,
        "G" | "GB" | "GIB" => 1 << 30,
        "T" | "TB" | "TIB" => 1 << 40,
        _ => return Err(Problem::Quota),
    };
    let number = size[..digits].parse::<u64>().ok();
    (number.and_then(|it| it.checked_mul(unit))).ok_or(Problem::Quota)
}
