//! Finds the commit for `candor --version`. A build without git can name it in `CANDOR_COMMIT`.

use std::path::Path;
use std::process::Command;

const WORKSPACE: &str = "../..";

fn main() {
    println!("cargo::rerun-if-env-changed=CANDOR_COMMIT");
    let commit = std::env::var("CANDOR_COMMIT").ok().or_else(checked_out);
    let commit = commit.as_deref().unwrap_or("unknown");
    println!("cargo::rustc-env=BUILT_FROM_COMMIT={commit}");
}

fn checked_out() -> Option<String> {
    // Sources that were unpacked inside another repository must not take its commit.
    Path::new(WORKSPACE).join(".git").metadata().ok()?;
    let branch = rev_parse(&["--symbolic-full-name", "HEAD"])?;
    for name in ["HEAD", "logs/HEAD", &branch] {
        let file = Path::new(WORKSPACE).join(rev_parse(&["--git-path", name])?);
        if file.exists() {
            println!("cargo::rerun-if-changed={}", file.display());
        }
    }
    rev_parse(&["--short=7", "HEAD"])
}

fn rev_parse(arguments: &[&str]) -> Option<String> {
    let mut git = Command::new("git");
    let output = (git
        .args(["-C", WORKSPACE, "rev-parse"])
        .args(arguments)
        .output())
    .ok()?;
    let text = String::from_utf8(output.stdout).ok()?;
    output.status.success().then(|| text.trim().to_owned())
}
