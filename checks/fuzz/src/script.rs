//! An input as a list of steps, so that seeds can be written as code.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The first `limit` steps. Bytes that start no step are passed over, so that one mutation does
/// not cost all the steps behind it.
pub fn steps<T: DeserializeOwned>(mut input: &[u8], limit: usize) -> Vec<T> {
    let mut steps = Vec::new();
    while !input.is_empty() && steps.len() < limit {
        match postcard::take_from_bytes(input) {
            Ok((step, rest)) => {
                steps.push(step);
                input = rest;
            }
            Err(_) => input = &input[1..],
        }
    }
    steps
}

pub fn script<T: Serialize>(steps: impl IntoIterator<Item = T>) -> Vec<u8> {
    steps.into_iter().flat_map(|step| encode(&step)).collect()
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data")
}
