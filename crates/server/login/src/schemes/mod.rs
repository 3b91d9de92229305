//! Password hashes, spelled as Dovecot spells them: `{SCHEME}text`. Our own are Argon2id.

mod crypt;
#[cfg(test)]
mod tests;

use argon2::password_hash::phc::PasswordHash;
use argon2::password_hash::{Error, PasswordHasher, PasswordVerifier};
use argon2::{Argon2, Params};
use base64::engine::{GeneralPurpose, general_purpose::PAD};
use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use md5::Md5;
use sha1::Sha1;
use sha2::{Digest, Sha256, Sha512};

use crypt::Crypt;

/// In place of a hash: the account has no password here. LDAP or a token vouches for its user.
pub const EXTERNAL: &str = "{EXTERNAL}";

const MAX_PASSWORD_BYTES: usize = 1024;
const MAX_HASH_BYTES: usize = 512;
/// These keep a check to about half a second, as those in `crypt` do.
const MAX_PBKDF2_ROUNDS: u32 = 1_000_000;
const MAX_ARGON2_KIB: u32 = 128 << 10;
const MAX_ARGON2_KIB_PASSES: u64 = 512 << 10;
/// It ignores the unused bits of the last digit.
const DOVECOTS_BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    PAD.with_decode_allow_trailing_bits(true),
);

/// None repeats what was given, which may be a password.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum BadPassword {
    #[error("a password has 1 to {MAX_PASSWORD_BYTES} bytes, and no NUL")]
    Unusable,
    #[error("the password scheme is not one that Candor knows")]
    UnknownScheme,
    #[error("the password hash is not well formed for its scheme")]
    Malformed,
    #[error("the password hash takes too much time or memory to check; set a new password")]
    TooCostly,
}

/// What an operator gives as an account's password.
#[derive(Debug, PartialEq)]
pub enum Secret {
    Clear(Vec<u8>),
    /// Fit to be stored.
    Hashed(String),
}

impl Secret {
    pub fn clear(password: Vec<u8>) -> Result<Self, BadPassword> {
        match (1..=MAX_PASSWORD_BYTES).contains(&password.len()) && !password.contains(&0) {
            true => Ok(Self::Clear(password)),
            false => Err(BadPassword::Unusable),
        }
    }

    /// `scheme` is for a text that names none.
    pub fn import(text: &str, scheme: Option<&str>) -> Result<Self, BadPassword> {
        let (scheme, text) = split_scheme(text, scheme);
        if let ("PLAIN" | "CLEAR" | "CLEARTEXT", encoding) = split_encoding(&scheme) {
            return Self::clear(encoding.map_or(Ok(text.into()), |it| decode(text, it))?);
        }
        let stored = plainly_spelled(&scheme, text)?;
        if stored != EXTERNAL {
            Hash::parse(&stored)?;
        }
        Ok(Self::Hashed(stored))
    }
}

pub fn new_hash(password: &[u8]) -> Option<String> {
    let hashed = Argon2::default().hash_password(password);
    hashed.ok().map(|hashed| hashed.to_string())
}

/// One of our own hashes as another text. Argon2 ignores a key id, so the same password fits, but
/// a login cannot tell that without hashing.
pub fn with_key_id(hash: &str, id: [u8; 8]) -> String {
    let id = format!(",p=1,keyid={}$", BASE64_STANDARD_NO_PAD.encode(id));
    hash.replacen(",p=1$", &id, 1)
}

/// Undoes [`with_key_id`].
pub fn without_key_id(hash: &str) -> String {
    let parts = hash
        .split_once(",keyid=")
        .filter(|_| hash.starts_with("$argon2id$"));
    let parts = parts.and_then(|(before, rest)| Some((before, rest.get(11..)?)));
    parts.map_or(hash.into(), |(before, after)| format!("{before}{after}"))
}

/// One that is well formed, and cheap enough to check.
pub enum Hash<'a> {
    Argon2 {
        hash: Box<PasswordHash>,
        is_strong: bool,
    },
    Crypt(Crypt<'a>),
    Pbkdf2 {
        salt: &'a str,
        rounds: u32,
        key: Vec<u8>,
    },
    /// Of the password and then the salt, which may be empty.
    Digest {
        function: fn(&[u8]) -> Vec<u8>,
        digest: Vec<u8>,
        salt: Vec<u8>,
    },
}

impl<'a> Hash<'a> {
    pub fn parse(stored: &'a str) -> Result<Self, BadPassword> {
        if stored.len() > MAX_HASH_BYTES {
            return Err(BadPassword::Malformed);
        }
        let (scheme, text) = split_scheme(stored, None);
        match split_encoding(&scheme) {
            ("ARGON2I" | "ARGON2ID", None) => Self::argon2(text),
            ("CRYPT", None) if text.starts_with("$argon2") => Self::argon2(text),
            (
                "CRYPT" | "DES-CRYPT" | "MD5-CRYPT" | "SHA256-CRYPT" | "SHA512-CRYPT" | "BLF-CRYPT",
                None,
            ) => Crypt::parse(text).map(Self::Crypt),
            ("MD5", None) if text.starts_with('$') => Crypt::parse(text).map(Self::Crypt),
            ("PBKDF2", None) => Self::pbkdf2(text),
            ("MD5" | "PLAIN-MD5" | "LDAP-MD5", encoding) => {
                Self::digest::<Md5>(text, encoding, false)
            }
            ("SHA" | "SHA1", encoding) => Self::digest::<Sha1>(text, encoding, false),
            ("SHA256", encoding) => Self::digest::<Sha256>(text, encoding, false),
            ("SHA512", encoding) => Self::digest::<Sha512>(text, encoding, false),
            ("SMD5", encoding) => Self::digest::<Md5>(text, encoding, true),
            ("SSHA", encoding) => Self::digest::<Sha1>(text, encoding, true),
            ("SSHA256", encoding) => Self::digest::<Sha256>(text, encoding, true),
            ("SSHA512", encoding) => Self::digest::<Sha512>(text, encoding, true),
            _ => Err(BadPassword::UnknownScheme),
        }
    }

    /// `None` if there was no memory to find out.
    pub fn fits(&self, password: &[u8]) -> Option<bool> {
        // Some schemes end a password at a NUL, or pad it with them.
        if password.is_empty() || password.contains(&0) {
            return Some(false);
        }
        Some(match self {
            Self::Argon2 { hash, .. } => match Argon2::default().verify_password(password, &**hash)
            {
                Err(Error::OutOfMemory) => return None,
                outcome => outcome.is_ok(),
            },
            Self::Crypt(crypt) => crypt.fits(password),
            Self::Pbkdf2 { salt, rounds, key } => {
                let found =
                    pbkdf2::pbkdf2_hmac_array::<Sha1, 20>(password, salt.as_bytes(), *rounds);
                is_same(&found, key)
            }
            Self::Digest {
                function,
                digest,
                salt,
            } => is_same(&function(&[password, salt].concat()), digest),
        })
    }

    /// At least as hard to attack as one of our own.
    pub fn is_strong(&self) -> bool {
        matches!(
            self,
            Self::Argon2 {
                is_strong: true,
                ..
            }
        )
    }

    pub fn may_ignore_part_of(&self, password: &[u8]) -> bool {
        matches!(self, Self::Crypt(crypt) if crypt.may_ignore_part_of(password))
    }

    fn argon2(text: &str) -> Result<Self, BadPassword> {
        let hash = PasswordHash::new(text).or(Err(BadPassword::Malformed))?;
        let cost = Params::try_from(&hash).or(Err(BadPassword::Malformed))?;
        let is_whole = matches!(hash.algorithm.as_str(), "argon2i" | "argon2id")
            && matches!(hash.version, Some(16 | 19))
            && hash.hash.is_some();
        if !is_whole {
            return Err(BadPassword::Malformed);
        }
        let (memory, passes) = (cost.m_cost(), cost.t_cost());
        if memory > MAX_ARGON2_KIB || u64::from(memory) * u64::from(passes) > MAX_ARGON2_KIB_PASSES
        {
            return Err(BadPassword::TooCostly);
        }
        Ok(Self::Argon2 {
            hash: Box::new(hash),
            is_strong: memory >= Params::DEFAULT_M_COST && passes >= Params::DEFAULT_T_COST,
        })
    }

    fn pbkdf2(text: &'a str) -> Result<Self, BadPassword> {
        let ["", "1", salt, rounds, key] = Vec::from_iter(text.split('$'))[..] else {
            return Err(BadPassword::Malformed);
        };
        match (rounds.parse(), hex::decode(key)) {
            (Ok(rounds), _) if rounds > MAX_PBKDF2_ROUNDS => Err(BadPassword::TooCostly),
            (Ok(rounds @ 1..), Ok(key)) if key.len() == Sha1::output_size() => {
                Ok(Self::Pbkdf2 { salt, rounds, key })
            }
            _ => Err(BadPassword::Malformed),
        }
    }

    fn digest<D: Digest>(
        text: &str,
        encoding: Option<&str>,
        is_salted: bool,
    ) -> Result<Self, BadPassword> {
        let length = <D as Digest>::output_size();
        let looks_hexadecimal = !is_salted && text.len() == 2 * length;
        let encoding = encoding.unwrap_or(if looks_hexadecimal { "HEX" } else { "B64" });
        match decode(text, encoding)?.split_at_checked(length) {
            Some((digest, salt)) if is_salted != salt.is_empty() => Ok(Self::Digest {
                function: |bytes| D::digest(bytes).to_vec(),
                digest: digest.to_vec(),
                salt: salt.to_vec(),
            }),
            _ => Err(BadPassword::Malformed),
        }
    }
}

/// These hashes compare in constant time.
fn is_same(one: &[u8], other: &[u8]) -> bool {
    blake3::hash(one) == blake3::hash(other)
}

/// A hash that is text of its own is stored without an encoding, and Argon2 under its full name.
fn plainly_spelled(scheme: &str, text: &str) -> Result<String, BadPassword> {
    let (name, encoding) = split_encoding(scheme);
    let decoded = encoding.map_or(Ok(text.into()), |it| decode(text, it))?;
    let is_text = name.ends_with("CRYPT")
        || name.starts_with("ARGON2")
        || name == "PBKDF2"
        || (name == "MD5" && decoded.starts_with(b"$1$") && decoded.len() > Md5::output_size());
    if !is_text {
        return Ok(format!("{{{scheme}}}{text}"));
    }
    let text = String::from_utf8(decoded).or(Err(BadPassword::Malformed))?;
    let name = if name == "ARGON2" { "ARGON2ID" } else { name };
    Ok(format!("{{{name}}}{text}"))
}

fn split_scheme<'a>(text: &'a str, usual: Option<&str>) -> (String, &'a str) {
    let named = text.strip_prefix('{').and_then(|it| it.split_once('}'));
    let (scheme, text) = named.unwrap_or((usual.unwrap_or("CRYPT"), text));
    (scheme.to_ascii_uppercase(), text)
}

/// As in `SHA256.HEX`.
fn split_encoding(scheme: &str) -> (&str, Option<&str>) {
    (scheme.split_once('.')).map_or((scheme, None), |(name, encoding)| (name, Some(encoding)))
}

fn decode(text: &str, encoding: &str) -> Result<Vec<u8>, BadPassword> {
    match encoding {
        "HEX" => hex::decode(text).or(Err(BadPassword::Malformed)),
        "B64" | "BASE64" => DOVECOTS_BASE64
            .decode(text.replace([' ', '\t', '\r', '\n'], ""))
            .or(Err(BadPassword::Malformed)),
        _ => Err(BadPassword::UnknownScheme),
    }
}
