//! Decoders for the charsets that neither library has.

use encoding_rs::EUC_KR;
use mail_parser::decoders::charsets::DecoderFnc;

/// For a text that is cut only at the ends of lines.
pub(crate) fn line_decoder(name: &[u8]) -> Option<DecoderFnc> {
    match name.to_ascii_lowercase().as_slice() {
        b"ibm437" | b"cp437" => Some(ibm437),
        b"iso-2022-kr" | b"csiso2022kr" => Some(iso_2022_kr),
        _ => None,
    }
}

fn ibm437(bytes: &[u8]) -> String {
    const UPPER_HALF: &str = "ÇüéâäàåçêëèïîìÄÅÉæÆôöòûùÿÖÜ¢£¥₧ƒáíóúñÑªº¿⌐¬½¼¡«»\
        ░▒▓│┤╡╢╖╕╣║╗╝╜╛┐└┴┬├─┼╞╟╚╔╩╦╠═╬╧╨╤╥╙╘╒╓╫╪┘┌█▄▌▐▀\
        αßΓπΣσµτΦΘΩδ∞φε∩≡±≥≤⌠⌡÷≈°∙·√ⁿ²■\u{a0}";
    let all = Vec::from_iter(('\0'..='\x7f').chain(UPPER_HALF.chars()));
    bytes.iter().map(|&byte| all[usize::from(byte)]).collect()
}

/// RFC 1557: it is EUC-KR without the top bits, and each line starts in ASCII.
fn iso_2022_kr(mut bytes: &[u8]) -> String {
    let (mut euc, mut is_korean) = (Vec::new(), false);
    loop {
        bytes = bytes.strip_prefix(b"\x1b$)C").unwrap_or(bytes);
        match bytes.split_off_first().copied() {
            None => return EUC_KR.decode_without_bom_handling(&euc).0.into_owned(),
            Some(0x0e) => is_korean = true,
            Some(0x0f) => is_korean = false,
            Some(byte) if is_korean && byte.is_ascii_graphic() => euc.push(byte | 0x80),
            Some(byte) => {
                is_korean &= byte != b'\n';
                euc.push(byte);
            }
        }
    }
}

pub(crate) struct Utf32 {
    /// None until the first character shows it.
    is_big_endian: Option<bool>,
    held: Vec<u8>,
}

impl Utf32 {
    pub fn named(name: &[u8]) -> Option<Self> {
        let is_big_endian = match name.to_ascii_lowercase().as_slice() {
            b"utf-32" => None,
            b"utf-32be" => Some(true),
            b"utf-32le" => Some(false),
            _ => return None,
        };
        let held = Vec::new();
        Some(Self {
            is_big_endian,
            held,
        })
    }

    /// What is no character in it is taken for UTF-8, as the label may be wrong.
    pub fn decode(&mut self, piece: &[u8], is_last: bool) -> String {
        self.held.extend_from_slice(piece);
        let (units, rest) = self.held.as_chunks();
        let mut text = String::new();
        for &unit in units {
            let big = char::from_u32(u32::from_be_bytes(unit));
            let little = char::from_u32(u32::from_le_bytes(unit));
            let is_big_endian = *self.is_big_endian.get_or_insert(big.is_some());
            match if is_big_endian { big } else { little } {
                Some('\u{feff}') => {}
                Some(character) => text.push(character),
                None => text.push_str(&String::from_utf8_lossy(&unit)),
            }
        }
        if is_last {
            text.push_str(&String::from_utf8_lossy(rest));
        }
        self.held = rest.to_vec();
        text
    }
}
