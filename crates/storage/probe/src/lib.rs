//! An experiment's instrument: spans of time, written to `$PROBE/<pid>`, and knobs read from `$PROBE/knobs`.
use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, SystemTime};

static SPANS: Mutex<Vec<(&str, u64, u64, usize)>> = Mutex::new(Vec::new());
static KNOBS: AtomicU64 = AtomicU64::new(0);
static ON: LazyLock<bool> = LazyLock::new(|| {
    let Ok(dir) = std::env::var("PROBE") else { return false };
    let mut file = std::io::BufWriter::new(std::fs::File::create(format!("{dir}/{}", std::process::id())).unwrap());
    let (mut used, is_node) = (0, std::env::args().any(|it| it == "node"));
    std::thread::spawn(move || loop {
        let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
        let total: usize = stat.split(' ').skip(13).take(2).map(|it| it.parse::<usize>().unwrap()).sum();
        let ticks = total - std::mem::replace(&mut used, total);
        if is_node { _ = writeln!(file, "cpu% {} {} 0", now(), ticks * 5000); }
        let knobs = std::fs::read(format!("{dir}/knobs")).unwrap_or_default();
        KNOBS.store(knobs.iter().filter(|it| it.is_ascii_lowercase()).fold(0, |all, it| all | 1 << (it - b'a')), Relaxed);
        std::thread::sleep(Duration::from_millis(200));
        let fresh = Vec::with_capacity(1 << 14);
        let spans = std::mem::replace(&mut *SPANS.lock().unwrap(), fresh);
        for (name, start, length, size) in spans {
            _ = writeln!(file, "{name} {start} {length} {size}");
        }
        _ = file.flush();
    });
    true
});

pub fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64
}

pub fn span(name: &'static str, start: u64, size: usize) {
    if *ON {
        let length = now().saturating_sub(start);
        SPANS.lock().unwrap().push((name, start, length, size));
    }
}

pub fn lasted(name: &'static str, length: Duration, size: usize) {
    span(name, now() - length.as_micros() as u64, size);
}

pub fn knob(letter: char) -> bool {
    *ON && KNOBS.load(Relaxed) & 1 << (letter as u8 - b'a') != 0
}
