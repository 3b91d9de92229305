//! Passwords that the server makes up, one for each of a user's devices.
//!
//! Each has 140 random bits, which nobody can search. So a quick digest is as safe as a slow hash,
//! and a login can try them all.

use subtle::{Choice, ConstantTimeEq};

/// 32 characters, without those that look alike.
const ALPHABET: &[u8; 32] = b"abcdefghijkmnpqrstuvwxyz23456789";
const CHARACTERS: usize = 28;

pub type Digest = [u8; 32];

pub fn generate() -> (String, Digest) {
    let random = crate::random::<CHARACTERS>();
    let characters = random.map(|byte| ALPHABET[usize::from(byte) % ALPHABET.len()]);
    (
        characters.map(char::from).iter().collect(),
        digest(&characters),
    )
}

pub fn fits_any<'a>(digests: impl IntoIterator<Item = &'a Digest>, password: &[u8]) -> bool {
    let given = digest(password);
    let fits = |any: Choice, it: &Digest| any | it.ct_eq(&given);
    digests.into_iter().fold(0.into(), fits).into()
}

fn digest(password: &[u8]) -> Digest {
    blake3::derive_key("candor app password 1", password)
}
