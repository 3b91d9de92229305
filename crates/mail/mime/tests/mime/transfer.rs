use candor_mime::{Encoder, UnknownEncoding};
use proptest::prelude::*;

use crate::scan;

fn decode(message: &[u8], numbers: &[u32], piece_bytes: usize) -> Vec<u8> {
    let mut output = Vec::new();
    for mut stretch in scan(message).stretches(numbers).unwrap() {
        let bytes = &message[stretch.range.start as usize..stretch.range.end as usize];
        (bytes.chunks(piece_bytes)).for_each(|piece| stretch.decoder.feed(piece, &mut output));
        stretch.decoder.finish(&mut output);
    }
    output
}

fn encode(message: &[u8], piece_bytes: usize) -> Vec<u8> {
    let (mut encoder, mut output) = (Encoder::default(), Vec::new());
    (message.chunks(piece_bytes)).for_each(|piece| encoder.feed(piece, &mut output));
    encoder.finish(&mut output);
    output
}

#[test]
fn flaws_in_an_encoding_hide_nothing_around_them() {
    for (encoding, body, expected) in [
        ("base64", "aGV!s\r\nbG8", "hello"),
        ("base64", "YQ==Yg==", "ab"),
        (
            "quoted-printable",
            "a=zz=4 =3d=\r\nb \t\nc= \r\nd=4",
            "a=zz=4 =b\r\ncd=4",
        ),
        ("quoted-printable", "a \rb= c ", "a \rb= c"),
    ] {
        let message = format!("Content-Transfer-Encoding: {encoding}\r\n\r\n{body}");
        for piece_bytes in [1, 2, 100] {
            assert_eq!(
                decode(message.as_bytes(), &[1], piece_bytes),
                expected.as_bytes()
            );
        }
    }
    let unknown = scan("Content-Transfer-Encoding: x-odd\r\n\r\na");
    assert_eq!(unknown.stretches(&[1]).err(), Some(UnknownEncoding));
}

#[test]
fn a_message_with_no_binary_leaf_is_not_encoded() {
    let message = b"Content-Type: multipart/mixed; boundary=b\r\n\
        Content-Transfer-Encoding: binary\r\n\r\n--b\n\none\0\n--b--";
    assert_eq!(encode(message, 3), message);
}

proptest! {
    #[test]
    fn binary_parts_come_back_exactly(
        words in prop::collection::vec(prop::sample::select(&b"\0\r\n-x\xff"[..]), 0..300),
        filler in prop::sample::select(&[0, 4090, 9000][..]),
        piece_bytes in 1..5000_usize,
    ) {
        let body = [&vec![b'\r'; filler][..], &words, b"."].concat();
        let part = [&b"Content-Transfer-Encoding: BINARY\r\nX: y\r\n\r\n"[..], &body].concat();
        let head = b"Content-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\n";
        let parts = [&head[..], &part, b"\r\n--b\r\n", &part, b"\r\n--b--\r\n"].concat();
        for (message, number) in [(&part, 1), (&parts, 1), (&parts, 2)] {
            let encoded = encode(message, piece_bytes);
            prop_assert!(encoded.is_ascii() && !encoded.contains(&0));
            prop_assert_eq!(&decode(&encoded, &[number], piece_bytes), &body);
        }
    }
}
