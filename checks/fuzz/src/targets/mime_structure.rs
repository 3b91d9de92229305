//! A message's stored structure. Whatever decodes must survive a round trip, and can be looked into.

use candor_mime::{Section, Structure};

use crate::samples::{MESSAGES, scan};

pub fn run(input: &[u8]) {
    let Ok(structure) = Structure::decode(input) else {
        return;
    };
    for numbers in [&[][..], &[0], &[1], &[2], &[1, 1], &[2, 1], &[2, 1, 1]] {
        for section in [
            Section::Whole,
            Section::Header,
            Section::Text,
            Section::Mime,
        ] {
            let range = structure.section(numbers, section);
            assert!(range.is_none_or(|range| range.start <= range.end));
        }
    }
    assert!(structure.parts().count() <= input.len());
    structure.with_prefix(structure.size()).encode();
    assert_eq!(Structure::decode(&structure.encode()), Ok(structure));
}

pub fn seeds() -> Vec<Vec<u8>> {
    MESSAGES
        .map(|text| scan(text.as_bytes()).encode().to_vec())
        .into()
}
