//! The faults that took effect. A lie that leaves the right bytes in place is not one.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::Range;
use std::path::Path;
use std::time::UNIX_EPOCH;

use serde_json::{Value, json};

use crate::rules::Fault;

const MOST_LINES: u64 = 200_000;

#[derive(Default)]
pub struct Ledger {
    counts: BTreeMap<Fault, BTreeMap<String, u64>>,
    lines: u64,
}

impl Ledger {
    pub fn note(&mut self, fault: Fault, path: &Path, bytes: Range<u64>) {
        let file = path.display().to_string();
        self.lines += 1;
        if self.lines <= MOST_LINES {
            let line = json!({
                "time": UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64(),
                "fault": fault,
                "file": file,
                "offset": bytes.start,
                "length": bytes.end - bytes.start,
            });
            // The counts hold, even if nobody reads the lines.
            let _ = writeln!(io::stdout(), "{line}");
        }
        let files = self.counts.entry(fault).or_default();
        *files.entry(file).or_default() += 1;
    }

    /// By fault, and then by file.
    pub fn counts(&self) -> Value {
        json!(self.counts)
    }
}
