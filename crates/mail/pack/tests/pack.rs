use base64_simd::STANDARD;
use candor_pack::{Block, Packed, Packer, Span, Unreadable, pack, unpacked_bytes};
use proptest::collection::vec;
use proptest::prelude::*;
use twox_hash::XxHash3_64;

fn noise(seed: u64, bytes: usize) -> Vec<u8> {
    let word = |index: usize| XxHash3_64::oneshot_with_seed(seed, &index.to_le_bytes());
    let words = (0..).map(word).flat_map(u64::to_le_bytes);
    words.take(bytes).collect()
}

fn prose(bytes: usize) -> Vec<u8> {
    let lines = (0..).flat_map(|it| format!("This is line {it} of the letter.\r\n").into_bytes());
    lines.take(bytes).collect()
}

fn base64(bytes: &[u8], columns: usize, ending: &str) -> Vec<u8> {
    let digits = STANDARD.encode_to_string(bytes);
    let lines = digits.as_bytes().chunks(columns);
    Vec::from_iter(lines.flat_map(|line| [line, ending.as_bytes()])).concat()
}

fn packed_bytes(message: &[u8]) -> usize {
    let packed = pack(message);
    assert!(packed.unpack_from(0).unwrap() == message);
    packed.bytes.len()
}

/// Prose, noise and base64, with some bytes then spoilt.
fn any_message() -> impl Strategy<Value = Vec<u8>> {
    let bytes = || prop_oneof![0..400_usize, 0..40_000_usize];
    let content = || {
        let any_noise = (any::<u64>(), bytes()).prop_map(|(seed, bytes)| noise(seed, bytes));
        prop_oneof![bytes().prop_map(prose), any_noise]
    };
    let columns = prop_oneof![Just(76), 1..100_usize, 100..20_000_usize];
    let ending = prop::sample::select(&["\r\n", "\n", "\r", "\r\r\n", " \n"][..]);
    let encoded = (content(), columns, ending).prop_map(|it| base64(&it.0, it.1, it.2));
    let parts = vec(prop_oneof![1 => content(), 2 => encoded], 0..5);
    let spoilers = vec(
        (
            any::<usize>(),
            prop::sample::select(&b"=\r\n A-_\0\xff"[..]),
        ),
        0..20,
    );
    (parts, spoilers).prop_map(|(parts, spoilers)| {
        let mut message = parts.concat();
        for (place, byte) in spoilers {
            if let Some(place) = place.checked_rem(message.len()) {
                message[place] = byte;
            }
        }
        message
    })
}

proptest! {
    #[test]
    fn any_message_comes_back_and_none_grows(message in any_message()) {
        prop_assert!(packed_bytes(&message) <= message.len());
    }

    #[test]
    fn writes_and_blocks_may_end_anywhere(
        message in any_message(),
        steps in vec((1..30_000_usize, any::<bool>()), 1..9),
        most_blocks in 0..12_usize,
    ) {
        let (mut packer, mut buffer, mut sent) = (Packer::new(most_blocks), Vec::new(), Vec::new());
        let (mut rest, mut steps) = (&message[..], steps.into_iter().cycle());
        while !rest.is_empty() {
            let (bytes, is_sent) = steps.next().unwrap();
            let bytes = rest.split_off(..bytes.min(rest.len()).min(packer.room())).unwrap();
            packer.write(bytes, &mut buffer);
            if is_sent {
                packer.close_block(&mut buffer);
                sent.append(&mut buffer);
            }
        }
        let blocks = packer.finish(&mut buffer);
        prop_assert!(blocks.len() <= most_blocks);
        let packed = Packed { offset: 0, blocks, bytes: [sent, buffer].concat().into() };
        prop_assert!(packed.unpack_from(0).unwrap() == message);
    }

    #[test]
    fn a_span_holds_its_range_and_little_else(
        message in any_message(),
        ends in any::<[u64; 2]>(),
        most_bytes in prop_oneof![Just(u64::MAX), 0..70_000_u64],
    ) {
        let [one, other] = ends.map(|it| it % (message.len() as u64 + 1));
        let (wanted, all) = (one.min(other)..one.max(other), pack(&message));
        let span = Span::covering(all.blocks, wanted.clone(), most_bytes);
        let bytes = all.bytes.slice(span.packed.start as usize..span.packed.end as usize);
        let some = Packed { offset: span.offset, blocks: span.blocks, bytes };
        let (held, room) = (some.range(), most_bytes - some.bytes.len() as u64);
        prop_assert!(wanted.start - held.start < 32_768 && held.end < wanted.end + 32_768);
        prop_assert!(held.end >= wanted.end || wanted.is_empty() || room < 32_768);
        let expected = &message[held.start as usize..held.end as usize];
        prop_assert!(some.unpack_from(held.start).unwrap() == expected);
    }

    #[test]
    fn a_spoilt_block_never_gives_other_bytes(
        message in any_message(),
        place in prop_oneof![0..40_usize, any::<usize>()],
        flipped in 1..=255_u8,
    ) {
        let packed = pack(&message);
        if let Some(first) = packed.blocks.first().filter(|it| it.packed_bytes < it.bytes) {
            let mut bytes = packed.bytes.to_vec();
            bytes[place % usize::from(first.packed_bytes)] ^= flipped;
            let found = Packed { bytes: bytes.into(), ..packed }.unpack_from(0);
            prop_assert!(found.is_err() || found == Ok(message));
        }
    }
}

#[test]
fn base64_of_any_shape_takes_little_more_than_its_content() {
    for columns in [16, 17, 64, 70, 75, 76, 254] {
        for ending in ["\r\n", "\n"] {
            let bytes = packed_bytes(&base64(&noise(1, 300_000), columns, ending));
            assert!(bytes < 303_000, "{columns} {ending:?}: {bytes}");
        }
    }
}

#[test]
fn text_is_compressed_even_inside_base64() {
    assert!(packed_bytes(&prose(100_000)) < 15_000);
    assert!(packed_bytes(&base64(&prose(100_000), 76, "\r\n")) < 15_000);
}

#[test]
fn noise_stays_as_it_came() {
    assert_eq!(pack(&noise(1, 100_000)), Packed::plain(noise(1, 100_000)));
}

#[test]
fn the_checksum_finds_an_attachment_that_has_changed() {
    let packed = pack(&base64(&noise(1, 5700), 76, "\r\n"));
    let mut bytes = packed.bytes.to_vec();
    bytes[3000] ^= 1;
    let bytes = bytes.into();
    assert_eq!(
        Packed { bytes, ..packed }.unpack_at(0),
        Err(Unreadable::Altered)
    );
}

#[test]
fn a_list_must_fit_its_bytes() {
    let block = |bytes, packed_bytes| {
        [Block {
            bytes,
            packed_bytes,
        }]
    };
    assert_eq!(unpacked_bytes(&block(100, 30), 35), Some(105));
    assert_eq!(unpacked_bytes(&block(100, 30), 29), None);
    assert_eq!(unpacked_bytes(&block(100, 0), 35), None);
    assert_eq!(unpacked_bytes(&block(20, 30), 35), None);
}
