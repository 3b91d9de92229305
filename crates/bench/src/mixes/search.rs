//! Finding the highest rate that holds.

/// The search ends when a rate that held and one that did not are this close.
pub const PRECISION: f64 = 1.08;
pub const MIN_RATE: f64 = 10.0;

/// Doubles or halves until it has seen both outcomes, and then closes in.
pub async fn highest_rate(
    first: f64,
    mut holds: impl AsyncFnMut(f64) -> anyhow::Result<bool>,
) -> anyhow::Result<f64> {
    let (mut held, mut failed, mut rate) = (None, None, first);
    loop {
        anyhow::ensure!(rate >= MIN_RATE, "no rate holds the limit");
        match holds(rate).await? {
            true => held = Some(rate),
            false => failed = Some(rate),
        }
        rate = match (held, failed) {
            (Some(held), Some(failed)) if failed / held <= PRECISION => return Ok(held),
            (Some(held), Some(failed)) => f64::sqrt(held * failed),
            (Some(_), None) => rate * 2.0,
            (None, _) => rate / 2.0,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn it_ends_just_under_the_limit_from_either_side() {
        for first in [100.0, 90_000.0] {
            let found = highest_rate(first, async |rate| Ok(rate <= 3000.0))
                .await
                .unwrap();
            assert!((3000.0 / PRECISION..=3000.0).contains(&found), "{found}");
        }
        assert!(highest_rate(100.0, async |_| Ok(false)).await.is_err());
    }
}
