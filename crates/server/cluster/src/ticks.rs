//! Periodic work shares its wake-ups. On an idle node, waking a thread costs more than most of the work does.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Sleeps until the process's clock is at a multiple of `period`: for a tenth of it at least, and a
/// tenth more than it at most. So tasks whose periods divide each other wake together.
pub async fn sleep_aligned(period: Duration) {
    let now = tokio::time::Instant::now();
    let age = now.into_std().saturating_duration_since(*ORIGIN);
    tokio::time::sleep_until(now + time_to_next(age, period)).await;
}

fn time_to_next(age: Duration, period: Duration) -> Duration {
    let least = period / 10;
    let past = (age + least).as_nanos() % period.as_nanos();
    least + period - Duration::from_nanos(past as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sleep_ends_on_a_multiple_of_its_period_and_is_never_tiny() {
        let ms = Duration::from_millis;
        for age in (0..1000).map(ms) {
            let sleep = time_to_next(age, ms(250));
            assert_eq!((age + sleep).as_millis() % 250, 0);
            assert!((ms(25)..=ms(275)).contains(&sleep));
        }
    }
}
