//! How fast ordinary and hostile messages are scanned: `cargo bench -p candor-mime`.

use std::hint::black_box;
use std::time::{Duration, Instant};

use candor_mime::{MAX_DEPTH, Scanner};

fn main() {
    let multipart = |n| format!("Content-Type: multipart/mixed; boundary=b{n}\r\n\r\n--b{n}\r\n");
    let header = "Received: from a.example.test by b.example.test\r\n\twith ESMTP\r\n".repeat(20)
        + "From: Ann <ann@example.test>\r\nTo: bob@example.test\r\nSubject: Hello\r\n";
    let base64 = "QUJD".repeat(19) + "\r\n";
    let ordinary = |lines| format!("{header}{}\r\n{}", multipart(0), base64.repeat(lines));
    let nested: String = (1..MAX_DEPTH).map(multipart).collect();
    measure("13 KiB of base64", &ordinary(150));
    measure("50 MB of base64", &ordinary(640_000));
    measure("near boundaries", &(nested + &"\r\n--bxx".repeat(1 << 20)));
}

fn measure(name: &str, message: &str) {
    let (start, mut runs) = (Instant::now(), 0);
    while start.elapsed() < Duration::from_secs(1) {
        let mut scanner = Scanner::new();
        for slice in message.as_bytes().chunks(64 * 1024) {
            scanner.feed(black_box(slice));
        }
        black_box(scanner.finish().encode());
        runs += 1;
    }
    let each = start.elapsed() / runs;
    let rate = message.len() as f64 / each.as_secs_f64() / 1e6;
    println!("{name:20}{each:>12.1?}{rate:>9.0} MB/s");
}
