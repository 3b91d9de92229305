//! An issuer with a fixed key, for tests and the fuzzer.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use ring::signature::{Ed25519KeyPair, KeyPair};

use super::*;

pub fn settings() -> Settings {
    Settings {
        issuer: "us".into(),
        audience: "mail".into(),
        keys_url: None,
        keys_file: None,
        ca: None,
        scope: Some("imap".into()),
        address_claim: default_address_claim(),
    }
}

fn pair(key: u8) -> Ed25519KeyPair {
    Ed25519KeyPair::from_seed_unchecked(&[key; 32]).expect("any seed will do")
}

pub fn key_set(key: u8) -> String {
    let x = BASE64.encode(pair(key).public_key());
    let others = r#"{"kty":"new"},{"kty":"oct","k":"c2VjcmV0"}"#;
    format!(r#"{{"keys":[{others},{{"kty":"OKP","crv":"Ed25519","x":"{x}"}}]}}"#)
}

pub fn sign(key: u8, header: &[u8], claims: &[u8]) -> String {
    let message = format!("{}.{}", BASE64.encode(header), BASE64.encode(claims));
    format!(
        "{message}.{}",
        BASE64.encode(pair(key).sign(message.as_bytes()))
    )
}

pub fn judge(token: &str, key_set: &[u8]) -> Option<String> {
    signatures::install();
    let (header, keys) = (read_header(token).ok()?, keys::parse(key_set).ok()?);
    let now = jsonwebtoken::get_current_timestamp();
    Some(settings().judge(token, &header, &keys, now)?.ok()?.address)
}
