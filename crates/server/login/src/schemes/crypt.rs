//! The hashes of crypt(3). The library says neither whether one is well formed nor what it costs.

use super::BadPassword;

const MAX_SHA_ROUNDS: u32 = 700_000;
const MAX_BCRYPT_COST: u32 = 13;
/// Every round of MD5 and SHA hashes the password again, so its length multiplies the cost.
const MAX_PASSWORD_BYTES: usize = 256;

pub struct Crypt<'a> {
    text: &'a str,
    kind: Kind,
}

enum Kind {
    Des,
    Bcrypt,
    Digest,
}

impl<'a> Crypt<'a> {
    pub fn parse(text: &'a str) -> Result<Self, BadPassword> {
        let kind = match Vec::from_iter(text.split('$'))[..] {
            [whole] => check_field(whole, 13..=13).map(|()| Kind::Des)?,
            ["", "2a" | "2b" | "2y", cost, rest] if cost.len() == 2 => {
                check_cost(cost, 4, MAX_BCRYPT_COST)?;
                check_field(rest, 53..=53).map(|()| Kind::Bcrypt)?
            }
            ["", "1", salt, sum] => {
                check_field(salt, 0..=8)?;
                check_field(sum, 22..=22).map(|()| Kind::Digest)?
            }
            ["", id @ ("5" | "6"), ref rounds @ .., salt, sum] if rounds.len() <= 1 => {
                if let [rounds] = rounds {
                    let count = rounds
                        .strip_prefix("rounds=")
                        .filter(|it| !it.starts_with('0'));
                    check_cost(count.ok_or(BadPassword::Malformed)?, 1000, MAX_SHA_ROUNDS)?;
                }
                let length = if id == "5" { 43 } else { 86 };
                check_field(salt, 0..=16)?;
                check_field(sum, length..=length).map(|()| Kind::Digest)?
            }
            ["", "1" | "2a" | "2b" | "2y" | "5" | "6", ..] => return Err(BadPassword::Malformed),
            _ => return Err(BadPassword::UnknownScheme),
        };
        Ok(Self { text, kind })
    }

    pub fn fits(&self, password: &[u8]) -> bool {
        password.len() <= MAX_PASSWORD_BYTES && pwhash::unix::verify(password, self.text)
    }

    pub fn may_ignore_part_of(&self, password: &[u8]) -> bool {
        match self.kind {
            Kind::Des => password.len() >= 8 || !password.is_ascii(),
            Kind::Bcrypt => password.len() >= 72,
            Kind::Digest => false,
        }
    }
}

fn check_field(text: &str, length: std::ops::RangeInclusive<usize>) -> Result<(), BadPassword> {
    let is_digit = |byte: u8| byte.is_ascii_alphanumeric() || matches!(byte, b'.' | b'/');
    match length.contains(&text.len()) && text.bytes().all(is_digit) {
        true => Ok(()),
        false => Err(BadPassword::Malformed),
    }
}

fn check_cost(digits: &str, least: u32, most: u32) -> Result<(), BadPassword> {
    match digits.parse::<u32>() {
        Ok(cost) if cost > most => Err(BadPassword::TooCostly),
        Ok(cost) if cost >= least && !digits.starts_with('+') => Ok(()),
        _ => Err(BadPassword::Malformed),
    }
}
