use candor_bench::{cluster, load};
use clap::Parser;
#[path = "../src/refill.rs"]
mod refill;
#[derive(Parser)]
struct A {
    #[command(flatten)]
    o: refill::Options,
}
#[tokio::main(worker_threads = 8)]
async fn main() -> anyhow::Result<()> {
    refill::run(A::parse().o).await.map(drop)
}
