//! Asks before a command destroys anything. Only on a terminal, so that scripts never wait.

use std::io::{IsTerminal, Write, stderr, stdin};

use anyhow::ensure;
use clap::ArgMatches;

struct Danger {
    command: &'static [&'static str],
    /// The switch without which the command destroys nothing.
    switch: Option<&'static str>,
    /// The argument that stands for `{}`.
    subject: Option<&'static str>,
    effect: &'static str,
}

const DANGERS: &[Danger] = &[
    Danger {
        command: &["user", "delete"],
        switch: None,
        subject: Some("address"),
        effect: "deletes {} and all its mail, for good unless an archive has them",
    },
    Danger {
        command: &["hold", "release"],
        switch: None,
        subject: Some("address"),
        effect: "lets the deleted mail of {} be destroyed",
    },
    Danger {
        command: &["expiry", "set"],
        switch: None,
        subject: None,
        effect: "deletes old mail from the Trash and Junk of every account",
    },
    Danger {
        command: &["user", "salvage"],
        switch: Some("accept_data_loss"),
        subject: Some("address"),
        effect: "gives up the damaged messages of {}",
    },
    Danger {
        command: &["node", "remove"],
        switch: Some("abandon_old_copies"),
        subject: Some("node"),
        effect: "removes node {} for good, with any mail that only its old copies have",
    },
    Danger {
        command: &["node", "remove"],
        switch: Some("abandon_unsearched_disks"),
        subject: Some("node"),
        effect: "removes node {} for good, with any mail that it has set aside unseen",
    },
    Danger {
        command: &["node", "remove"],
        switch: None,
        subject: Some("node"),
        effect: "removes node {} for good",
    },
    Danger {
        command: &["database", "force-activate"],
        switch: Some("accept_data_loss"),
        subject: None,
        effect: "gives up any mail that only the missing copies have",
    },
    Danger {
        command: &["database", "give-up-accounts"],
        switch: Some("accept_data_loss"),
        subject: Some("database"),
        effect: "gives up the lost accounts of database {}, with all their mail",
    },
    Danger {
        command: &["coordinator", "vouch"],
        switch: Some("accept_data_loss"),
        subject: None,
        effect: "gives up any mail that only the silent nodes know of",
    },
    Danger {
        command: &["site", "gone"],
        switch: None,
        subject: Some("site"),
        effect: "goes on without site {}, and rebuilds all its copies in the others",
    },
    Danger {
        command: &["disk", "add"],
        switch: Some("replace"),
        subject: Some("disk"),
        effect: "gives up the copies that were on disk {}",
    },
    Danger {
        command: &["migrate"],
        switch: Some("replace"),
        subject: None,
        effect: "deletes the folders here that cannot catch up, and copies them afresh",
    },
];

pub fn ask(arguments: &ArgMatches) -> anyhow::Result<()> {
    let is_attended = stdin().is_terminal() && stderr().is_terminal();
    let Some(effect) = effect(arguments).filter(|_| is_attended) else {
        return Ok(());
    };
    write!(stderr(), "This {effect}. Go on? [y/N] ")?;
    let answer = candor_text::read_first_line(stdin().lock())?.unwrap_or_default();
    let agrees = matches!(answer.trim().to_lowercase().as_str(), "y" | "yes");
    ensure!(agrees, "nothing was changed");
    Ok(())
}

fn effect(mut arguments: &ArgMatches) -> Option<String> {
    let mut command = Vec::new();
    while let Some((name, inner)) = arguments.subcommand() {
        command.push(name);
        arguments = inner;
    }
    let is_set = |switch| arguments.get_flag(switch);
    let applies = |it: &&Danger| it.command == command && it.switch.is_none_or(is_set);
    let danger = DANGERS.iter().find(applies)?;
    let subject = danger.subject.and_then(|id| arguments.get_raw(id)?.next());
    let subject = subject.unwrap_or_default().to_string_lossy();
    Some(danger.effect.replace("{}", &subject))
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;
    use crate::cli::Arguments;

    fn effect_of(line: &str) -> Option<String> {
        effect(&Arguments::command().get_matches_from(line.split(' ')))
    }

    #[test]
    fn every_danger_names_a_command_and_its_arguments() {
        let root = Arguments::command();
        for danger in DANGERS {
            let mut path = danger.command.iter();
            let command = path.try_fold(&root, |it, name| it.find_subcommand(name));
            let command = command.unwrap_or_else(|| panic!("no {:?}", danger.command));
            for id in danger.switch.iter().chain(&danger.subject) {
                assert!(command.get_arguments().any(|it| it.get_id() == id), "{id}");
            }
        }
    }

    #[test]
    fn only_the_run_that_destroys_asks() {
        assert_eq!(effect_of("candor database give-up-accounts 7"), None);
        let effect = effect_of("candor database give-up-accounts 7 --accept-data-loss");
        assert!(effect.is_some_and(|it| it.contains("database 7")));
        assert!(effect_of("candor coordinator not-restored --accept-data-loss").is_some());
    }
}
