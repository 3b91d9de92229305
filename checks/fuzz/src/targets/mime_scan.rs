//! The MIME scanner. The first four bytes are the lengths of the pieces that it is fed, and the next
//! two say how often one stretch is repeated, so that short inputs reach the limits on size and depth.

use candor_mime::{Encoder, Inside, MAX_ENCODED_BYTES, Scanner, Structure, fields};

use crate::samples::{MESSAGES, scan};

/// What lies between the first two of these is the stretch that is repeated.
const MARK: u8 = 1;
const MAX_MESSAGE_BYTES: usize = 400_000;

pub fn run(input: &[u8]) {
    let Some(([pieces @ .., high, low], text)) = input.split_first_chunk::<6>() else {
        return;
    };
    let message = match Vec::from_iter(text.splitn(3, |&byte| byte == MARK))[..] {
        [before, stretch @ [_, ..], after] => {
            let times = usize::from(u16::from_be_bytes([*high, *low]));
            let times = times.min(MAX_MESSAGE_BYTES / stretch.len());
            [before, &stretch.repeat(times), after].concat()
        }
        _ => text.to_vec(),
    };
    let structure = scan(&message);

    let (mut scanner, mut rest) = (Scanner::new(), &message[..]);
    for &length in pieces.iter().cycle() {
        let (piece, after) = rest.split_at(rest.len().min(usize::from(length) + 1));
        scanner.feed(piece);
        rest = after;
        if rest.is_empty() {
            break;
        }
    }
    assert!(
        scanner.finish() == structure,
        "the pieces make a difference"
    );

    assert_eq!(structure.size(), message.len() as u64);
    check_parts(&structure, &message);
    check_encoding(&message);
    assert!(structure.with_prefix(u64::MAX / 2).encode().len() <= MAX_ENCODED_BYTES);
    assert!(Structure::decode(&structure.encode()) == Ok(structure));
}

/// The stretches of an encoded message cover it, and can be decoded.
fn check_encoding(message: &[u8]) {
    let (mut encoder, mut encoded, mut done) = (Encoder::default(), Vec::new(), 0);
    encoder.feed(message, &mut encoded);
    encoder.finish(&mut encoded);
    let Ok(stretches) = scan(&encoded).stretches(&[]) else {
        return;
    };
    for mut stretch in stretches {
        assert_eq!(stretch.range.start, done as u64);
        let (end, mut decoded) = (stretch.range.end as usize, Vec::new());
        stretch.decoder.feed(&encoded[done..end], &mut decoded);
        stretch.decoder.finish(&mut decoded);
        done = end;
    }
    assert_eq!(done, encoded.len());
}

fn check_parts(structure: &Structure, message: &[u8]) {
    for part in structure.parts() {
        assert_eq!(part.header.end, part.body.start);
        let header = &message[part.header.start as usize..part.header.end as usize];
        fields(header).for_each(|field| drop(field.value()));
        let body = &message[part.body.start as usize..part.body.end as usize];
        assert_eq!(part.lines, memchr::memchr_iter(b'\n', body).count() as u64);
        let children = match &part.inside {
            Inside::Nothing => &[][..],
            Inside::Parts(parts) => parts,
            Inside::Message(inner) => std::slice::from_ref(&inner.root),
        };
        let edges = children
            .iter()
            .flat_map(|it| [it.header.start, it.body.start, it.body.end]);
        assert!(
            [part.body.start]
                .into_iter()
                .chain(edges)
                .chain([part.body.end])
                .is_sorted()
        );
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let repeated = [
        "\x01Content-Type: message/rfc822\r\n\r\n\x01x",
        "Content-Type: multipart/a; boundary=b\n\n\x01--b\nContent-ID: 1\n\n\x01",
        "To: \x01a@b, \x01\r\n\r\n",
    ];
    let seed = |text: &str| [&[0, 2, 9, 70, 0, 120], text.as_bytes()].concat();
    MESSAGES.into_iter().chain(repeated).map(seed).collect()
}
