use super::MAX_FIELD_BYTES;
use crate::content::ContentFields;
use crate::envelope::EnvelopeFields;
use crate::header::{is_continuation, split_field};

const LONGEST_NAME_BYTES: usize = "content-transfer-encoding".len();

/// Keeps, of one header, the fields that a structure is made from.
#[derive(Default)]
pub(super) struct Fields {
    content: ContentFields,
    envelope: EnvelopeFields,
    /// In lower case, of the field that the next line may continue. Empty if it is not kept.
    name: Vec<u8>,
    pub kept_bytes: usize,
}

impl Fields {
    /// `line` has no line ending.
    pub fn take_line(&mut self, line: &[u8]) {
        if is_continuation(line) {
            return self.extend(line);
        }
        self.name.clear();
        let field = split_field(line).filter(|(name, _)| name.len() <= LONGEST_NAME_BYTES);
        let Some((name, value)) = field else {
            return;
        };
        self.name.extend(name.iter().map(u8::to_ascii_lowercase));
        // Of a repeated field, address lists are joined. Otherwise the envelope has the last one,
        // and the content the first.
        let is_list = EnvelopeFields::is_list(&self.name);
        self.envelope.has_several_subjects |=
            self.name == b"subject" && matches!(self.envelope.slot(&self.name), Some(Some(_)));
        match (
            self.envelope.slot(&self.name),
            self.content.slot(&self.name),
        ) {
            (Some(Some(_)), _) if is_list => self.extend(b","),
            (Some(slot), _) | (_, Some(slot @ None)) => {
                self.kept_bytes -= slot.replace(Vec::new()).map_or(0, |it| it.len())
            }
            _ => return self.name.clear(),
        }
        self.extend(match value.trim_ascii_start() {
            [] => value.get(1..).unwrap_or_default(),
            text => text,
        });
    }

    pub fn finish(self) -> (ContentFields, EnvelopeFields) {
        (self.content, self.envelope)
    }

    fn extend(&mut self, text: &[u8]) {
        let slot = (self.envelope.slot(&self.name)).or_else(|| self.content.slot(&self.name));
        if let Some(Some(value)) = slot {
            let kept = &text[..text.len().min(MAX_FIELD_BYTES - value.len())];
            value.extend_from_slice(kept);
            self.kept_bytes += kept.len();
        }
    }
}
