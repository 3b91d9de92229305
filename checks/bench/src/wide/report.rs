//! The table, and the summary that ends it.

/// A case is long if either server takes longer.
pub const LONG_MS: f64 = 5.0;
const MAX_MEAN_RATIO: f64 = 0.5;
const MAX_RATIO: f64 = 2.0;
const WORST_LONG_LINES: usize = 12;
const WORST_SHORT_LINES: usize = 3;

pub struct Line {
    pub name: String,
    /// Of the run before the timed ones: Candor's, and the peer's.
    pub first_ms: Vec<f64>,
    /// Medians.
    pub candor_ms: f64,
    pub peer_ms: Option<f64>,
    /// The mean, over all nodes.
    pub cpu_ms: f64,
    pub do_answers_agree: bool,
}

impl Line {
    fn ratio(&self) -> f64 {
        self.candor_ms / self.peer_ms.unwrap_or(1.0)
    }

    fn excess_ms(&self) -> f64 {
        self.candor_ms - self.peer_ms.unwrap_or(0.0)
    }

    pub fn print(&self) {
        let peer = self
            .peer_ms
            .map(|it| format!("{it:10.2}{:7.2}", self.ratio()));
        let warning = if self.do_answers_agree {
            ""
        } else {
            "  ANSWERS DIFFER"
        };
        let first = Vec::from_iter(self.first_ms.iter().map(|it| format!("{it:.0}"))).join("/");
        println!(
            "{:42}{first:>12}{:8.1}{:9.2}{}{warning}",
            self.name,
            self.cpu_ms,
            self.candor_ms,
            peer.unwrap_or_default()
        );
    }
}

pub fn print_head() {
    println!(
        "{:42}{:>12}{:>8}{:>9}{:>10}{:>7}",
        "case", "first ms", "CPU ms", "ms", "peer's ms", "ratio"
    );
}

/// Returns whether every limit was met. Without a peer, the mean is of milliseconds.
pub fn print_summary(lines: &[Line]) -> bool {
    let (mut long, mut short): (Vec<_>, Vec<_>) = lines
        .iter()
        .partition(|it| it.candor_ms.max(it.peer_ms.unwrap_or(0.0)) > LONG_MS);
    long.sort_by(|a, b| b.ratio().total_cmp(&a.ratio()));
    short.sort_by(|a, b| b.excess_ms().total_cmp(&a.excess_ms()));
    for (kind, lines, count) in [
        ("short", &short, WORST_SHORT_LINES),
        ("long", &long, WORST_LONG_LINES),
    ] {
        println!("\nthe worst of {} {kind} cases:", lines.len());
        lines.iter().take(count).for_each(|it| it.print());
    }
    let mean =
        (long.iter().map(|it| it.ratio().ln()).sum::<f64>() / long.len().max(1) as f64).exp();
    let differing = lines.iter().filter(|it| !it.do_answers_agree).count();
    println!("\ncases whose answers differ: {differing}");
    if lines.iter().all(|it| it.peer_ms.is_none()) {
        println!("geometric mean of the long cases: {mean:.3} ms");
        return differing == 0;
    }
    let slow = long.iter().filter(|it| it.ratio() > MAX_RATIO).count();
    println!("long cases over {MAX_RATIO} times the peer's time: {slow}");
    println!("geometric mean of the long cases: {mean:.3} of the peer's time");
    differing == 0 && slow == 0 && mean <= MAX_MEAN_RATIO
}
