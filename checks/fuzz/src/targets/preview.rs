//! The preview of any message.

use candor_mime::Scanner;

pub fn run(input: &[u8]) {
    let mut scanner = Scanner::default();
    scanner.feed(input);
    if let Some(part) = scanner.finish().root.previewed_part() {
        let source = part.preview_source();
        let text = part.preview(&input[source.start as usize..source.end as usize]);
        assert!(text.chars().count() <= 200 && !text.contains(char::is_control));
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let seeds = [
        "Content-Type: text/html\r\n\r\n<!-- x --><style a>b</style><p>é&amp;&#x41;&#0;<b>c</b> < &",
        "Content-Type: text/plain; charset=utf-16\r\nContent-Transfer-Encoding: base64\r\n\r\n//5hAA==",
    ];
    Vec::from(seeds.map(Vec::from))
}
