//! A build with the `sabotage` feature breaks the defences that `CANDOR_SABOTAGE` names, with
//! commas between them. It exists to show that the fault tests can fail.

use anyhow::Context;
use candor_process as process;
use candor_store::sabotage::Sabotage;

pub fn switch_on() -> anyhow::Result<()> {
    let names = std::env::var("CANDOR_SABOTAGE").unwrap_or_default();
    for name in names.split(',').filter(|name| !name.is_empty()) {
        let (_, sabotage) = (Sabotage::NAMES.iter())
            .find(|(known, _)| *known == name)
            .with_context(|| {
                let known = Sabotage::NAMES.map(|(known, _)| known).join(", ");
                format!("CANDOR_SABOTAGE names {name:?}, which is none of {known}")
            })?;
        sabotage.set_for_process();
        process::complain(format_args!(
            "SABOTAGED: {name} is on. This process is broken on purpose, and WILL LOSE MAIL."
        ));
    }
    Ok(())
}
