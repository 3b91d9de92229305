//! The envelope of all that nodes say to each other. What decodes must survive a round trip, and
//! be no larger for it than a small multiple of its frame.

use candor_host::recode_frame;
use candor_replica::Message;
use candor_store::Position;

use crate::rigs::trio::Trio;
use crate::samples::{call, every_request};
use crate::script::encode;

pub fn run(input: &[u8]) {
    if let Some(frame) = recode_frame(input) {
        assert!(frame.len() <= 8 * input.len());
        assert_eq!(recode_frame(&frame), Some(frame));
    }
}

/// The tuples spell out the host's private enums: each variant's number, then its fields.
pub fn seeds() -> Vec<Vec<u8>> {
    let (mut trio, mut frames) = (Trio::with_mail(), vec![encode(&(1u8, 0u8, 2u8))]);
    frames.extend(trio.sent.iter().map(|message| encode(&(0u8, 0u8, message))));
    for (number, request) in (1000..).zip(every_request()) {
        let call = call(number, request);
        let interest = (number % 2 == 0).then_some(1u8);
        for witness in [None, Some((2u8, number))] {
            frames.push(encode(&(2u8, number, 0u8, 0u8, &call, interest, witness)));
        }
        frames.push(encode(&(3u8, number, 0u8, trio.call(call).unwrap())));
    }
    frames.extend((0..4).map(|word| start_of(&[4, 1, word, 0, 1, 0])));
    // Two records of the log, the second of which travels as a load.
    let (from, records) = (Position(9), vec![vec![7].into(), vec![].into()]);
    let log = encode(&(0u8, 0u8, Message::Log { from, records }));
    frames.push([&log[..], &[1, 1, 3, 7, 7, 7]].concat());
    assert!(frames.iter().all(|frame| recode_frame(frame).is_some()));
    frames.retain(|frame| frame.len() < 2000);
    frames.extend((1..5).map(|response| start_of(&[&[3, 0, response][..], &[0; 40]].concat())));
    frames
}

/// As many of the bytes as make a frame.
fn start_of(bytes: &[u8]) -> Vec<u8> {
    let frame = (1..=bytes.len()).find_map(|length| recode_frame(&bytes[..length]));
    frame.expect("they start with a frame").to_vec()
}
