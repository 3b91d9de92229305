use super::*;

/// The second byte of 上 in UTF-16 is that of LF.
const CLEAN: &str = "上é secret\n\nsecond\n";

fn spellings() -> Vec<Vec<u8>> {
    let mut all = Vec::new();
    for end in ["\n", "\r\n", "\r"] {
        let plain = CLEAN.replace('\n', end);
        let marked = format!("\u{feff}{plain}");
        all.push(marked.encode_utf16().flat_map(u16::to_le_bytes).collect());
        all.push(marked.encode_utf16().flat_map(u16::to_be_bytes).collect());
        all.push(marked.replace("second", "\u{feff}second").into());
        all.extend([plain.into(), marked.into()]);
    }
    all
}

#[test]
fn marks_and_line_ends_change_nothing() {
    for bytes in spellings() {
        assert_eq!(Text::decode(&bytes).checked().unwrap(), CLEAN, "{bytes:?}");
        let first = read_first_line(&bytes[..]).unwrap();
        assert_eq!(first.as_deref(), Some("上é secret"), "{bytes:?}");
    }
}

#[test]
fn a_flaw_is_named_with_its_line_and_nothing_is_quoted() {
    let encoding = "it is not in UTF-8; save it in that encoding";
    let invisible = "it has the invisible character U+200B; remove that";
    for (bytes, line, why) in [
        (&b"ok\rsecr\xe9t"[..], 2, encoding),
        (b"s\0e\0c\0\n\0", 1, encoding),
        (b"\xff\xfe\0\0s\0\0\0", 1, encoding),
        ("\n\nsecret\u{200b}".as_bytes(), 3, invisible),
    ] {
        let error = Text::decode(bytes).checked().unwrap_err();
        assert_eq!(error.to_string(), format!("line {line}: {why}"));
    }
}

#[test]
fn too_much_is_refused_and_not_cut_short() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "12345").unwrap();
    assert_eq!(Text::read(file.path(), 5).unwrap().unchecked(), "12345");
    let error = Text::read(file.path(), 4).err().unwrap();
    assert_eq!(error.to_string(), "it has over 4 bytes");
    assert!(read_first_line(io::BufReader::new(io::repeat(b'x'))).is_err());
    assert_eq!(read_first_line(io::empty()).unwrap(), None);
}

#[test]
fn streamed_lines_are_the_same_wherever_the_input_is_cut() {
    let text = "\u{feff}é\r\n\r\r\n\u{feff}😀\r\n\nb\rlast";
    let utf_16 = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    for bytes in [text.as_bytes(), &utf_16, b"\xe9\r", b"a\xc3"] {
        let whole = Text::decode(bytes);
        let expected = Vec::from_iter((1..).zip(whole.unchecked().lines().map(String::from)));
        for cut in 0..bytes.len() {
            let mut found = Vec::new();
            let take = |number, line: &str| {
                found.push((number, line.to_owned()));
                Ok(())
            };
            for_each_line(bytes[..cut].chain(&bytes[cut..]), 100, take).unwrap();
            assert_eq!(found, expected, "cut at {cut}");
        }
    }
}

#[test]
fn an_endless_line_or_stream_is_refused() {
    let refusal = |byte, max_bytes| {
        for_each_line(io::repeat(byte), max_bytes, |_, _| Ok(()))
            .unwrap_err()
            .to_string()
    };
    assert!(refusal(b'a', u64::MAX).starts_with("line 1: it has over"));
    assert_eq!(refusal(b'\n', 9), "it has over 9 bytes");
}
