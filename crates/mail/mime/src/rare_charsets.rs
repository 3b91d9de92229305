//! Decoders for the charsets that encoding_rs lacks, and that mail-parser lacks or gets wrong.

use mail_parser::decoders::charsets::DecoderFnc;

use crate::jis_x_0213;

/// For a text that is cut only at the ends of lines.
pub(crate) fn line_decoder(name: &[u8]) -> Option<DecoderFnc> {
    match name.to_ascii_lowercase().as_slice() {
        b"ibm437" | b"cp437" => Some(ibm437),
        b"euc-jisx0213" | b"euc-jis-2004" => Some(jis_x_0213::decode_euc),
        b"shift_jisx0213" | b"shift_jis-2004" => Some(jis_x_0213::decode_shift_jis),
        b"utf-7" | b"utf_7" | b"utf7" | b"csutf7" | b"unicode-1-1-utf-7" => Some(utf_7),
        _ => None,
    }
}

fn utf_7(bytes: &[u8]) -> String {
    charset::UTF_7.decode_without_bom_handling(bytes).0.into()
}

fn ibm437(bytes: &[u8]) -> String {
    const UPPER_HALF: &str = "ÇüéâäàåçêëèïîìÄÅÉæÆôöòûùÿÖÜ¢£¥₧ƒáíóúñÑªº¿⌐¬½¼¡«»\
        ░▒▓│┤╡╢╖╕╣║╗╝╜╛┐└┴┬├─┼╞╟╚╔╩╦╠═╬╧╨╤╥╙╘╒╓╫╪┘┌█▄▌▐▀\
        αßΓπΣσµτΦΘΩδ∞φε∩≡±≥≤⌠⌡÷≈°∙·√ⁿ²■\u{a0}";
    let all = Vec::from_iter(('\0'..='\x7f').chain(UPPER_HALF.chars()));
    bytes.iter().map(|&byte| all[usize::from(byte)]).collect()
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
