//! The hashes of crypt(3). The libraries say neither whether one is well formed nor what it costs.

use sha_crypt::{Params, sha256_crypt, sha512_crypt};

use super::{BadPassword, is_same};

const DEFAULT_SHA_ROUNDS: u32 = 5000;
const MAX_SHA_ROUNDS: u32 = 700_000;
const MAX_BCRYPT_COST: u32 = 13;
const BCRYPT_KEY_BYTES: usize = 72;
/// Every round of MD5 and SHA hashes the password again, so its length multiplies the cost.
const MAX_PASSWORD_BYTES: usize = 256;
const DIGITS: &[u8; 64] = b"./0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

pub struct Crypt<'a> {
    text: &'a str,
    kind: Kind<'a>,
}

enum Kind<'a> {
    Des,
    Bcrypt,
    /// `$2x$`: made by a bcrypt that took the password's bytes to be signed.
    SignedBcrypt,
    Md5 {
        salt: &'a [u8],
    },
    Sha256 {
        salt: &'a [u8],
        rounds: Params,
    },
    Sha512 {
        salt: &'a [u8],
        rounds: Params,
    },
}

impl<'a> Crypt<'a> {
    pub fn parse(text: &'a str) -> Result<Self, BadPassword> {
        let kind = match Vec::from_iter(text.split('$'))[..] {
            [whole] => check_field(whole, 13).map(|()| Kind::Des)?,
            ["", id @ ("2a" | "2b" | "2x" | "2y"), cost, rest] if cost.len() == 2 => {
                check_cost(cost, 4, MAX_BCRYPT_COST)?;
                check_field(rest, 53)?;
                match id {
                    "2x" => Kind::SignedBcrypt,
                    _ => Kind::Bcrypt,
                }
            }
            ["", "1", salt, sum] => {
                let salt = check_salt(salt, 8)?;
                check_field(sum, 22).map(|()| Kind::Md5 { salt })?
            }
            ["", id @ ("5" | "6"), ref rounds @ .., salt, sum] if rounds.len() <= 1 => {
                let count = rounds.first().map_or(Ok(DEFAULT_SHA_ROUNDS), |it| {
                    let digits = it.strip_prefix("rounds=").filter(|it| !it.starts_with('0'));
                    check_cost(digits.ok_or(BadPassword::Malformed)?, 1000, MAX_SHA_ROUNDS)
                })?;
                // To crypt(3) those are the rounds, and the salt is missing.
                if rounds.is_empty() && salt.starts_with("rounds=") {
                    return Err(BadPassword::Malformed);
                }
                let rounds = Params::new(count).or(Err(BadPassword::Malformed))?;
                let salt = check_salt(salt, 16)?;
                match id {
                    "5" => check_field(sum, 43).map(|()| Kind::Sha256 { salt, rounds })?,
                    _ => check_field(sum, 86).map(|()| Kind::Sha512 { salt, rounds })?,
                }
            }
            ["", "1" | "2a" | "2b" | "2x" | "2y" | "5" | "6", ..] => {
                return Err(BadPassword::Malformed);
            }
            _ => return Err(BadPassword::UnknownScheme),
        };
        Ok(Self { text, kind })
    }

    /// `pwhash` knows MD5 and SHA too, but only with salts of [`DIGITS`].
    pub fn fits(&self, password: &[u8]) -> bool {
        let ends_in =
            |sum: Vec<u8>| is_same(&sum, &self.text.as_bytes()[self.text.len() - sum.len()..]);
        match self.kind {
            _ if password.len() > MAX_PASSWORD_BYTES => false,
            Kind::Des | Kind::Bcrypt => pwhash::unix::verify(password, self.text),
            Kind::SignedBcrypt => {
                pwhash::unix::verify(sign_extended(password), &self.text.replacen('x', "y", 1))
            }
            Kind::Md5 { salt } => {
                is_same(&md5crypt::md5crypt(password, salt), self.text.as_bytes())
            }
            Kind::Sha256 { salt, rounds } => ends_in(spell_sha(
                &sha256_crypt(password, salt, rounds),
                <[u8]>::rotate_left,
            )),
            Kind::Sha512 { salt, rounds } => ends_in(spell_sha(
                &sha512_crypt(password, salt, rounds),
                <[u8]>::rotate_right,
            )),
        }
    }

    pub fn may_ignore_part_of(&self, password: &[u8]) -> bool {
        match self.kind {
            Kind::Des => password.len() >= 8 || !password.is_ascii(),
            Kind::SignedBcrypt if !password.is_ascii() => true,
            Kind::Bcrypt | Kind::SignedBcrypt => password.len() >= BCRYPT_KEY_BYTES,
            Kind::Md5 { .. } | Kind::Sha256 { .. } | Kind::Sha512 { .. } => false,
        }
    }
}

/// SHA-crypt spells groups of one byte from each third of the sum, each group rotated one place
/// further than the last. The bytes that are left over come last. Low bits come first.
fn spell_sha(sum: &[u8], rotate: fn(&mut [u8], usize)) -> Vec<u8> {
    let third = sum.len() / 3;
    let group = |at: usize| {
        let mut bytes = vec![sum[at + 2 * third], sum[at + third], sum[at]];
        rotate(&mut bytes, at % 3);
        bytes
    };
    let spell = |bytes: Vec<u8>| {
        let number = (bytes.iter().rev()).fold(0, |high, &byte| high << 8 | usize::from(byte));
        (0..=bytes.len()).map(move |place| DIGITS[number >> (6 * place) & 63])
    };
    let groups = (0..third).map(group).chain([sum[3 * third..].to_vec()]);
    groups.flat_map(spell).collect()
}

/// bcrypt's key, in which each byte over 127 has set all bits before it in its word.
fn sign_extended(password: &[u8]) -> Vec<u8> {
    let repeated = password.iter().copied().chain([0]).cycle();
    let mut key = Vec::from_iter(repeated.take(BCRYPT_KEY_BYTES));
    for word in key.chunks_mut(4) {
        let last_high = word.iter().rposition(|it| !it.is_ascii()).unwrap_or(0);
        word[..last_high].fill(0xff);
    }
    key
}

/// It is hashed as it is written, so it may have any characters.
fn check_salt(salt: &str, max_bytes: usize) -> Result<&[u8], BadPassword> {
    (salt.len() <= max_bytes)
        .then_some(salt.as_bytes())
        .ok_or(BadPassword::Malformed)
}

fn check_field(text: &str, length: usize) -> Result<(), BadPassword> {
    match text.len() == length && text.bytes().all(|it| DIGITS.contains(&it)) {
        true => Ok(()),
        false => Err(BadPassword::Malformed),
    }
}

fn check_cost(digits: &str, least: u32, most: u32) -> Result<u32, BadPassword> {
    match digits.parse::<u32>() {
        Ok(cost) if cost > most => Err(BadPassword::TooCostly),
        Ok(cost) if cost >= least && !digits.starts_with('+') => Ok(cost),
        _ => Err(BadPassword::Malformed),
    }
}
