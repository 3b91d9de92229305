//! A message to be packed. It must come back exactly, with no block rescued by the packer's own check.

use crate::samples::MESSAGES;

pub fn run(input: &[u8]) {
    let Some((&repeats, text)) = input.split_first() else {
        return;
    };
    // Repeating makes long runs of lines, and several blocks, out of a short input.
    let message = text.repeat(usize::from(repeats).min(1 + 100_000 / input.len()));
    let packed = candor_pack::pack(&message);
    assert!(packed.bytes.len() <= message.len());
    assert!(packed.unpack_from(0) == Ok(message));
}

pub fn messages() -> Vec<String> {
    let line = "TWFueSBoYW5kcyBtYWtlIGxpZ2h0IHdvcmsu";
    let lines = |columns: usize, ending, count| (line[..columns].to_owned() + ending).repeat(count);
    let mut messages = vec![
        lines(36, "\r\n", 5),
        lines(33, "\n", 70),
        format!(
            "{}{}AA==\n{}",
            MESSAGES[0],
            lines(20, "\n", 6),
            lines(18, "\r\n", 9)
        ),
    ];
    messages.extend(MESSAGES.map(String::from));
    messages
}

pub fn seeds() -> Vec<Vec<u8>> {
    let seeds = |text: &String| [1, 200].map(|repeats| [&[repeats], text.as_bytes()].concat());
    messages().iter().flat_map(seeds).collect()
}
