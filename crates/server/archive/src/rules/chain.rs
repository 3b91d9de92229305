use candor_store::Position;

use crate::format::SegmentName;

/// The segments that make up the unbroken log from some position on.
pub(crate) struct Chain {
    /// Each starts within or at the end of the one before, and ends after it.
    pub segments: Vec<SegmentName>,
    pub end: Position,
    /// Where the log goes on after a gap, if it does.
    pub resumes_at: Option<Position>,
}

impl Chain {
    /// `listed` is in order.
    pub fn new(listed: &[SegmentName], from: Position) -> Self {
        let (mut segments, mut end, mut resumes_at) = (Vec::new(), from, None);
        for &segment in listed {
            if segment.start > end {
                resumes_at = Some(segment.start);
                break;
            }
            if segment.end > end {
                end = segment.end;
                segments.push(segment);
            }
        }
        Self {
            segments,
            end,
            resumes_at,
        }
    }
}
