//! Finding the highest rate that holds.

/// The search ends when a rate that held and one that did not are this close.
const PRECISION: f64 = 1.07;
/// Two halvings bring it within that.
const STEP: f64 = 1.3;
const MIN_RATE: f64 = 10.0;

/// Steps up or down until it has seen both outcomes, and then closes in. A trial gives `Some` if
/// its rate held, and the result is that of the highest such rate.
pub async fn highest_rate<T>(
    first: f64,
    mut trial: impl AsyncFnMut(f64) -> anyhow::Result<Option<T>>,
) -> anyhow::Result<T> {
    let (mut held, mut failed, mut rate) = (None, None, first);
    loop {
        anyhow::ensure!(rate >= MIN_RATE, "no rate holds the limit");
        let mut outcome = trial(rate).await?;
        // One stall of the machine would otherwise rule out all the rates above this one.
        if outcome.is_none() {
            outcome = trial(rate).await?;
        }
        match outcome {
            Some(result) => held = Some((rate, result)),
            None => failed = Some(rate),
        }
        let is_close = |(held, _): &mut _| failed.is_some_and(|it| it / *held <= PRECISION);
        if let Some((_, result)) = held.take_if(is_close) {
            return Ok(result);
        }
        rate = match (&held, failed) {
            (Some((held, _)), Some(failed)) => f64::sqrt(held * failed),
            (Some(_), None) => rate * STEP,
            (None, _) => rate / STEP,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn it_ends_just_under_the_limit_from_either_side() {
        for first in [100.0, 90_000.0] {
            let trial = async |rate| Ok((rate <= 3000.0).then_some(rate));
            let found = highest_rate(first, trial).await.unwrap();
            assert!((3000.0 / PRECISION..=3000.0).contains(&found), "{found}");
        }
        assert!(highest_rate(100.0, async |_| Ok(None::<()>)).await.is_err());
    }

    #[tokio::test]
    async fn one_stall_does_not_lower_the_result() {
        let mut has_stalled = false;
        let trial = async |rate| {
            let is_sound = std::mem::replace(&mut has_stalled, true);
            Ok((is_sound && rate <= 3000.0).then_some(rate))
        };
        assert!(highest_rate(1000.0, trial).await.unwrap() >= 3000.0 / PRECISION);
    }
}
