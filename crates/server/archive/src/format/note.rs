//! A small object that is written again and again: one sealed block of JSON, with a version.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Seal;
use crate::Flaw;

const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    body: T,
}

pub(crate) fn encode(body: &impl Serialize, seal: &Seal) -> Bytes {
    let (version, mut object) = (VERSION, Vec::new());
    let json = serde_json::to_vec(&Versioned { version, body }).expect("it is plain data");
    seal.append(&mut object, &json);
    object.into()
}

pub(crate) fn decode<T: DeserializeOwned>(object: &[u8], seal: &Seal) -> Result<T, Flaw> {
    match serde_json::from_slice(&seal.open_last(object, 0)?) {
        Ok(Versioned {
            version: VERSION,
            body,
        }) => Ok(body),
        _ => Err(Flaw::Inconsistent),
    }
}
