//! What one node makes of its cores, and what a single operation costs the kernel.

mod counts;
mod neighbour;
mod one_node;
mod opens;
mod reader;

#[derive(clap::Subcommand)]
pub enum Question {
    /// How much more mail does one node open on 8 cores than on 2? The aim is 3 times
    Opens(opens::Options),
    /// How much longer do others wait beside eight large downloads or searches? The aim is twice at most
    Neighbour(neighbour::Options),
    /// How many system calls and context switches does a delivery take, and an open? Needs `perf`
    Counts(counts::Options),
}

/// Returns whether the aim was met. A wrong answer is an error.
pub async fn run(question: Question) -> anyhow::Result<bool> {
    let is_met = match question {
        Question::Opens(options) => opens::run(options).await?,
        Question::Neighbour(options) => neighbour::run(options).await?,
        Question::Counts(options) => counts::run(options).await?,
    };
    println!("every answer was right");
    Ok(is_met)
}
