//! Bringing a map forward through the segments, when the disk has lost its later checkpoints and the
//! ring has moved on. Segments hold only applied log, so every record that continues the chain counts.

use crate::log::Segment;
use crate::map::MapImage;
use crate::page::Fingerprint;
use crate::routine::Io;
use crate::{Config, Finding, Record};

/// After a read error the image is as far as it got.
pub(super) async fn roll_forward(
    io: &Io,
    config: &Config,
    segments: &[Segment],
    image: &mut MapImage,
) -> Result<(), Finding> {
    loop {
        // One segment may have what a damaged one lacks, which then goes on.
        let (from, mut outcome) = (image.point, Ok(()));
        for segment in segments.iter().filter(|it| it.holds(from.position)) {
            match segment.read_records(io, config, from.position).await {
                Ok(records) => {
                    for record in records {
                        if record.follows(&image.point) {
                            apply(&record, image);
                        }
                    }
                }
                Err(finding) => outcome = Err(finding),
            }
        }
        if image.point == from {
            return outcome;
        }
    }
}

/// The lost checkpoints said which pages they could not write, so each must be read back.
fn apply(record: &Record, image: &mut MapImage) {
    image.map.epochs.observe(record);
    for change in record.changes() {
        image.map.set(
            change.page,
            record.position(),
            Fingerprint::of(change.checksum),
        );
        image.unconfirmed.insert(change.page.0);
    }
    image.point = record.end();
}
