//! Mail is cooled between any other two calls, also amid long changes, and the model never hears of it.

use super::*;

impl World<'_> {
    fn step_and_cool(&mut self) {
        let who = PEOPLE[self.below(2)];
        match self.below(10) {
            0..3 => {
                let mut bodies = self.lone.bodies(who, u64::MAX);
                bodies.retain(|it| !matches!(it.temperature, Temperature::Cold(_)));
                if !bodies.is_empty() {
                    let body = bodies[self.below(bodies.len())];
                    self.reached.freed += u32::from(body.temperature != Temperature::Hot);
                    // The change waits for a long one, which may remove the message.
                    let outcome = self.lone.cool_further(who, body);
                    assert!(matches!(outcome, Ok(_) | Err(Refusal::NoSuchMessage)));
                    self.check_invariants();
                }
            }
            3..7 => self.step_and_pack(),
            _ => self.step(120),
        }
    }
}

#[test]
fn the_pages_and_objects_agree_with_the_model_while_mail_is_cooled() {
    let mut reached = Reached::default();
    for seed in 0..6 {
        println!("seed {seed}");
        let mut world = World::new(seed, &mut reached);
        (0..500).for_each(|_| world.step_and_cool());
        world.finish();
    }
    assert!(reached.freed > 100, "{reached:?}");
}
