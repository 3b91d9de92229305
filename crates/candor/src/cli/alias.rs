//! `candor alias`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use candor_admin_api::names::aliases::{
    AliasTarget, ImportedAliases, MAX_IMPORTED, NewAlias, NewAliases,
};
use candor_admin_api::names::check_plain;
use candor_admin_api::names::listing::{AliasPage, AliasQuery, ListedAlias};
use candor_mail::Address;
use candor_process::{complain, say};
use candor_text::MAX_LIST_BYTES;
use reqwest::Method;

use super::client::Client;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Have an account take the mail of another address
    Add { alias: Address, account: Address },
    /// Add the aliases of a file. A line has an alias and its account, as in Postfix's `virtual`
    Import { file: PathBuf },
    /// Print every alias with its account, as `import` takes them
    List {
        /// Only this account's
        #[arg(long)]
        account: Option<Address>,
        /// Only those within this domain
        #[arg(long)]
        domain: Option<String>,
    },
    /// Print one alias with its account
    Show { alias: Address },
    /// Remove an alias. The account and its mail stay
    Delete { alias: Address },
}

impl Command {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        match self {
            Self::Add { alias, account } => {
                let (path, target) = (["aliases", alias.as_str()], AliasTarget { account });
                client.change(Method::PUT, &path, &target).await?;
                say(format_args!("{alias} is an alias of {}", target.account));
            }
            Self::Import { file } => import(client, &file).await?,
            Self::List { account, domain } => list(client, account, domain).await?,
            Self::Show { alias } => {
                say(line(&client.read(&["aliases", alias.as_str()], &()).await?))
            }
            Self::Delete { alias } => {
                (client.change(Method::DELETE, &["aliases", alias.as_str()], &())).await?;
                say(format_args!("deleted the alias {alias}"));
            }
        }
        Ok(())
    }
}

/// One that leads nowhere is a comment, or an import would give it to the next account of that address.
fn line(listed: &ListedAlias) -> String {
    let ListedAlias { alias, account, .. } = listed;
    match listed.account_exists {
        true => format!("{alias}\t{account}"),
        false => format!("# {alias}\t{account}\tthat account is gone"),
    }
}

async fn list(
    client: &Client,
    account: Option<Address>,
    domain: Option<String>,
) -> anyhow::Result<()> {
    let mut query = AliasQuery {
        after: None,
        account,
        domain,
    };
    loop {
        let page: AliasPage = client.read(&["aliases"], &query).await?;
        let text = String::from_iter(page.aliases.iter().map(|it| line(it) + "\n"));
        match io::stdout().write_all(text.as_bytes()) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
            written => written?,
        }
        query.after = page.next;
        if query.after.is_none() {
            return Ok(());
        }
    }
}

/// `None` for a comment or an empty line.
fn parse_line(line: &str) -> anyhow::Result<Option<(Address, Address)>> {
    let words = Vec::from_iter(line.split_whitespace().take(3));
    if words.first().is_none_or(|it| it.starts_with('#')) {
        return Ok(None);
    }
    candor_text::check(line)?;
    match words[..] {
        [alias, _] if alias.starts_with('@') => {
            bail!("an alias is one address, not a whole domain")
        }
        // To Postfix, a line that begins with a space goes on from the one before.
        [alias, account] if !line.contains(',') && line.starts_with(alias) => {
            let alias = alias.parse()?;
            check_plain(&alias)?;
            Ok(Some((alias, account.parse()?)))
        }
        _ => bail!("expected an alias at the start of the line, and then one account"),
    }
}

/// Names every bad line, and fails if there is any.
fn read(file: &Path) -> anyhow::Result<Vec<NewAlias>> {
    let (mut accounts, mut is_sound, name) = (BTreeMap::new(), true, file.display());
    let mut note = |line: &str| {
        if let Some((alias, account)) = parse_line(line)? {
            let first = accounts.entry(alias).or_insert_with(|| account.clone());
            ensure!(*first == account, "an earlier line gives it to {first}");
        }
        Ok(())
    };
    let take = |number, line: &str| {
        if let Err(error) = note(line) {
            is_sound = false;
            complain(format_args!("{name}, line {number}: {error}"));
        }
        Ok(())
    };
    (File::open(file).and_then(|it| candor_text::for_each_line(it, MAX_LIST_BYTES, take)))
        .with_context(|| format!("cannot read {name}"))?;
    ensure!(
        is_sound,
        "nothing was imported; mend those lines, or leave them to Postfix"
    );
    ensure!(!accounts.is_empty(), "{name} names no alias");
    Ok((accounts
        .into_iter()
        .map(|(alias, account)| NewAlias { alias, account }))
    .collect())
}

async fn import(client: &Client, file: &Path) -> anyhow::Result<()> {
    let (mut created, mut existing, mut refused) = (0, 0, 0);
    let all = read(file)?;
    let sending = async {
        for some in all.chunks(MAX_IMPORTED) {
            let body = NewAliases {
                aliases: some.to_vec(),
            };
            let answer = client.change(Method::POST, &["aliases"], &body).await?;
            let imported: ImportedAliases = answer.json().await?;
            created += imported.created;
            existing += imported.existing;
            refused += imported.refused.len();
            for it in imported.refused {
                complain(format_args!("left out {}: {}", it.alias, it.error));
            }
            ensure!(
                imported.unsure.is_empty(),
                "a database does not answer; see `candor status`"
            );
        }
        Ok(())
    };
    let outcome = sending.await;
    say(format_args!(
        "created: {created}, existed already: {existing}, left out: {refused}"
    ));
    outcome.context("the import has stopped; it can be run again")?;
    ensure!(
        refused == 0,
        "mail for those that were left out does not reach their accounts"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_line_of_five_pieces_is_refused_or_means_what_it_says() {
        let pieces = ["", "a@x", "B@y", "@x", " ", "\t", ",", "#", "\u{200b}", "é"];
        let mut taken = 0;
        for number in 0..pieces.len().pow(5) {
            let piece = |place| pieces[number / pieces.len().pow(place) % pieces.len()];
            let text = String::from_iter((0..5).map(piece));
            if let Ok(Some((alias, account))) = parse_line(&text) {
                let words = Vec::from_iter(text.split_whitespace().map(str::to_lowercase));
                assert_eq!(words, [alias.as_str(), account.as_str()]);
                assert!(!text.contains([',', '\u{200b}']) && !text.starts_with(['#', ' ', '@']));
                taken += 1;
            }
        }
        assert!(taken > 0);
    }
}
