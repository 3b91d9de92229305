//! What `spamtest` (RFC 5235) makes of the score that the site's spam filter has given.

#[derive(Clone, Debug, PartialEq)]
pub struct SpamScale {
    /// The first number in the first field of this name is the score, unless it follows a second `=`.
    pub header: String,
    /// From this score on, a message is certainly spam.
    pub max_score: f64,
}

impl SpamScale {
    /// From 0 to 1.
    pub(crate) fn certainty(&self, value: &[u8]) -> Option<f64> {
        // In amavis's `score=x required=5`, the number is no score.
        let second_pair = memchr::memchr_iter(b'=', value).nth(1);
        let value = &value[..second_pair.unwrap_or(value.len())];
        let words = value.split(|it| !matches!(it, b'0'..=b'9' | b'.' | b'-'));
        let mut scores = words.filter_map(|it| str::from_utf8(it).ok()?.parse::<f64>().ok());
        Some((scores.next()? / self.max_score).clamp(0.0, 1.0))
    }
}
