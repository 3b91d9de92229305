//! `candor migrate`. It reads the source itself, so no node sees the source's passwords.

mod export;
mod extras;
mod from;
mod give_up;
mod hidden;
mod namespace;
mod parts;
mod pop3;
mod remote;
mod report;
mod salvage;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Instant, SystemTime};

use anyhow::{Context, bail};
use bytesize::ByteSize;
use candor_admin_api::status::ClusterStatus;
use candor_mail::{AccountPart, Address, ModSeq, Namespace};
use candor_process::say;
use candor_text::{MAX_LIST_BYTES, Text};
use candor_transfer::imap::{Credentials, ImapSource};
use candor_transfer::maildir::MaildirSource;
use candor_transfer::{
    Account, Comparison, Excluded, MigrationPass, Outcome, Progress, Source, Strictness, compare,
};
use tokio::task::JoinSet;

use super::client::Target;
use extras::{ExtraOptions, Extras};
use from::{Entry, Origin, Protection};
use namespace::NamespaceOptions;
use remote::Remote;
use report::{Report, State, progress_bar, showing};

pub use export::Export;
pub use hidden::{Hidden, Unhide};
pub use namespace::ShowOrSetNamespace;
pub use pop3::DecidePop3;
pub use salvage::{Impatient, PartlySalvaged, Salvage, kept_mail};

#[derive(clap::Args)]
#[command(
    after_help = "Run it again to resume, or to bring over what has changed. \
                        docs/operating/migration.md takes a whole site across."
)]
pub struct Options {
    /// The account here, which must exist
    #[arg(required_unless_present = "list", conflicts_with = "list")]
    address: Option<Address>,
    /// Many accounts, one a line: the address, then after tabs perhaps the source's user and password
    #[arg(long, value_name = "FILE")]
    list: Option<PathBuf>,
    /// imap://HOST[:PORT], imaps://HOST[:PORT], or maildir:PATH with %u, %n and %d as in Dovecot
    #[arg(long, value_name = "URL")]
    from: String,
    /// The user's name at the source [default: the address]
    #[arg(long, value_name = "NAME", conflicts_with = "list")]
    source_user: Option<String>,
    /// The user's or the master user's. Without this, it is asked for, or read from standard input
    #[arg(
        long,
        value_name = "PW",
        env = "CANDOR_SOURCE_PASSWORD",
        hide_env_values = true
    )]
    source_password: Option<String>,
    /// Log in as this user of the source, on behalf of each account
    #[arg(long, value_name = "NAME")]
    master_user: Option<String>,
    /// The CA of the source's certificate [default: this machine's CAs]. Implies --require-tls
    #[arg(long, value_name = "FILE")]
    source_ca: Option<PathBuf>,
    /// Insist on STARTTLS even if the source is on this machine
    // Protects the password in a tunnel that ends on this machine. Off, since other sources need
    // TLS anyway, and a local one often has none. Give it if loopback leads elsewhere. Nothing was
    // measured: journal/bugs/migrate-sent-passwords-in-the-clear.md.
    #[arg(long)]
    require_tls: bool,
    /// Send the password and the mail in the clear if a source on another machine offers no STARTTLS
    // Reaches a source that has no TLS. Off, since anyone on the path reads the password. Give it
    // only on a trusted network. Nothing was measured:
    // journal/bugs/migrate-sent-passwords-in-the-clear.md.
    #[arg(long, conflicts_with_all = ["require_tls", "source_ca"])]
    allow_cleartext: bool,
    /// Take messages that are shorter than the source lists them, as some servers only estimate
    // Lets a source with wrong sizes migrate. Off, since a message that was cut short would pass.
    // Give it once you know that only the sizes are wrong. Nothing was measured:
    // journal/bugs/packed-maildir-files-taken-for-mail.md.
    #[arg(long)]
    inexact_sizes: bool,
    /// Leave out this folder and those under it, or a Maildir's files of this name. It may be given several times
    #[arg(long, value_name = "FOLDER")]
    exclude: Vec<String>,
    #[command(flatten)]
    namespace: NamespaceOptions,
    #[command(flatten)]
    extras: ExtraOptions,
    /// Change nothing, and report what would be left out or refused, such as scripts that do not compile
    #[arg(long, conflicts_with = "is_final")]
    dry_run: bool,
    /// How many accounts at once
    #[arg(long, value_name = "N", default_value_t = 8)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=64))]
    parallel: u16,
    /// Copy afresh the folders that can't catch up. Never one that has received mail here
    // Gets a pass over a clash. Off, since it drops what was copied, and mail apps may fetch the
    // folder again. Give it when a pass reports a folder that cannot catch up. Nothing was
    // measured: journal/bugs/migrating-afresh-used-uids-again.md.
    #[arg(long)]
    replace: bool,
    /// After --final, or if the source has no mail: hide here what the source lacks, though it may be the only copy
    // Mirrors every deletion. Off, since a purged source would hide the only copy. Give it once
    // you know that the user deleted that mail. Nothing was measured:
    // journal/bugs/pass-after-cut-over-emptied-the-account.md.
    #[arg(long)]
    allow_deletions: bool,
    /// No mail app has used these accounts here. Say so to keep UIDVALIDITYs after a forced activation, a restore, or deletions by an earlier release
    // Spares mail apps a download of each folder (not measured). Off, since an app that did see
    // these UIDs would miss mail. Give it only after trials that no user saw:
    // journal/bugs/forgotten-migrations-used-uids-again.md.
    #[arg(long)]
    never_served: bool,
    /// Give a new UIDVALIDITY to each folder whose own is above 3221225472. Mail apps fetch those folders again
    // Lets such an account migrate. Off, since its apps see the value fall at the cut-over (their
    // download was not measured). Give it if the source's values cannot be changed: journal/validity-marks.md.
    #[arg(long)]
    renumber_high_validities: bool,
    /// Compare every byte at the end, not only UIDs, flags, dates and sizes
    // Finds bytes that differ at an equal size. Off, since it reads all mail again on both sides;
    // that time was not measured by itself. Give it before the source is given up. See
    // journal/mailbox-transfer.md.
    #[arg(long)]
    compare_content: bool,
    /// For the cut-over: also fail if an account has changed at the source meanwhile. Later passes only add
    // Keeps later passes from deleting mail. Off, since earlier passes must follow a source that is
    // in use. Give it at the cut-over. Nothing was measured:
    // journal/bugs/pass-after-cut-over-emptied-the-account.md.
    #[arg(long = "final")]
    is_final: bool,
    /// With --final: cut an INCOMPLETE account over too, without what is left out
    // Protects an account that goes live as it is from later passes. Off, since those could no
    // longer replace its scripts or flags. Give it if what is left out cannot be mended. Nothing
    // was measured: journal/bugs/an-incomplete-final-pass-cut-over.md.
    #[arg(long, requires = "is_final")]
    accept_incomplete: bool,
    /// Print each account's report as a line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

struct Migration {
    options: Options,
    origin: Origin,
    extras: Extras,
    namespace: Option<Namespace>,
    progress: Progress,
}

pub async fn run(mut options: Options) -> anyhow::Result<()> {
    let protection = Protection {
        ca: options.source_ca.as_deref(),
        requires_tls: options.require_tls,
        allows_cleartext: options.allow_cleartext,
    };
    let origin = Origin::parse(&options.from, protection)?;
    let (entries, client) = (options.entries()?, options.target.client()?);
    let extras = Extras::new(&options.extras, protection, client.starting_at(0))?;
    let namespace = options.namespace.namespace()?;
    match &origin {
        Origin::Imap(_) if namespace.is_some() => {
            bail!("--separator and --prefix are for a Maildir. An IMAP server tells its own");
        }
        Origin::Imap(_) => {}
        Origin::Maildir(pattern) => from::check_paths_differ(&entries, pattern, "Maildir")?,
    }
    if let Some(pattern) = extras.home_pattern() {
        from::check_paths_differ(&entries, pattern, "scripts")?;
    }
    let logs_in = matches!(origin, Origin::Imap(_)) || extras.needs_password();
    if logs_in
        && options.source_password.is_none()
        && entries.iter().any(|it| it.password.is_none())
    {
        options.source_password = Some(from::ask_for_password()?);
    }
    let _: ClusterStatus = client.read(&["status"], &()).await?;
    let migration = Arc::new(Migration {
        options,
        origin,
        extras,
        namespace,
        progress: Progress::default(),
    });
    let (options, bar, started) = (&migration.options, progress_bar(), Instant::now());
    let (all, mut states, mut bytes) = (entries.len(), Vec::new(), 0u64);
    let work = async {
        let (mut waiting, mut running) = (entries.into_iter().enumerate(), JoinSet::new());
        loop {
            bar.set_message(format!("({} of {all} accounts done)", states.len()));
            for (turn, entry) in
                (waiting.by_ref()).take(usize::from(options.parallel) - running.len())
            {
                let remote = Remote::new(&client, turn);
                let account = Account::new(remote.clone(), entry.address.clone());
                let migration = migration.clone();
                running.spawn(async move {
                    let result = migration.migrate(&entry, account).await;
                    let result = result.map_err(|error| remote.explain(error));
                    let options = &migration.options;
                    let has_cut_over =
                        (result.as_ref()).is_ok_and(|it| options.cuts_over(&it.0, &it.1));
                    let report = Report::new(entry.address.to_string(), result);
                    Report {
                        is_dry_run: options.dry_run,
                        has_cut_over: options.is_final.then_some(has_cut_over),
                        ..report
                    }
                });
            }
            let Some(report) = running.join_next().await.transpose()? else {
                return anyhow::Ok(());
            };
            let line = match options.json {
                true => serde_json::to_string(&report)?,
                false => report.to_string(),
            };
            bar.suspend(|| say(line));
            bytes = bytes.saturating_add(report.copied_bytes);
            states.push(report.state);
        }
    };
    showing(&bar, &migration.progress, work).await?;

    let count = |state| states.iter().filter(|&&it| it == state).count();
    let [identical, behind, failed] = [State::Identical, State::Behind, State::Failed].map(count);
    let [renumbered, incomplete] = [State::Renumbered, State::Incomplete].map(count);
    let (seconds, copied) = (
        started.elapsed().as_secs_f64(),
        ByteSize(bytes).display().si(),
    );
    if options.dry_run {
        eprintln!("This was a dry run, so nothing was changed");
        let unready = failed + incomplete;
        anyhow::ensure!(
            unready == 0,
            "{unready} of {all} accounts would fail, or be incomplete"
        );
        return Ok(());
    }
    if !options.json {
        say(format_args!(
            "identical: {identical}, behind: {behind}, failed: {failed}, incomplete: {incomplete}, \
             renumbered: {renumbered}; copied {copied} in {seconds:.1} s ({:.1} MB/s)",
            bytes as f64 / 1e6 / seconds
        ));
    }
    let scripts = if migration.extras.has_scripts() {
        ""
    } else {
        "Sieve scripts, "
    };
    eprintln!("{scripts}ACLs and METADATA are not copied: docs/operating/migration.md");
    if failed > 0 {
        bail!(
            "{failed} of {all} accounts failed. A folder that is not whole answers \"try again\" \
             until the same command has been run again"
        );
    }
    if incomplete > 0 {
        bail!(
            "{incomplete} of {all} accounts may lack what is named as left out. Keep their source"
        );
    }
    if behind > 0 && options.is_final {
        bail!(
            "{behind} of {all} accounts are still in use at the source; stop that, and run again"
        );
    }
    Ok(())
}

impl Options {
    fn cuts_over(&self, outcome: &Outcome, comparison: &Comparison) -> bool {
        self.is_final
            && match State::of(outcome, comparison) {
                State::Identical | State::Renumbered => true,
                State::Incomplete => self.accept_incomplete && comparison.differences.is_empty(),
                State::Behind | State::Failed => false,
            }
    }

    fn entries(&self) -> anyhow::Result<Vec<Entry>> {
        if let Some(file) = &self.list {
            let text = Text::read(file, MAX_LIST_BYTES).and_then(Text::checked);
            let entries = text
                .map_err(Into::into)
                .and_then(|it| from::parse_list(&it));
            return entries.with_context(|| format!("cannot read {}", file.display()));
        }
        let entry = |address: &Address| Entry {
            address: address.clone(),
            source_user: (self.source_user.clone()).unwrap_or_else(|| address.to_string()),
            password: None,
        };
        Ok(self.address.iter().map(entry).collect())
    }
}

impl Migration {
    async fn migrate(
        &self,
        entry: &Entry,
        account: Account<Remote>,
    ) -> candor_transfer::Result<(Outcome, Comparison)> {
        let excluded = Excluded(self.options.exclude.clone());
        let server = match &self.origin {
            Origin::Imap(server) => server,
            Origin::Maildir(pattern) => {
                let mut source = MaildirSource::new(entry.maildir(pattern));
                source.excluded = excluded;
                source.namespace = self.namespace.clone();
                source.has_inexact_sizes = self.options.inexact_sizes;
                return self.copy(entry, &mut source, account).await;
            }
        };
        let mut source = ImapSource::connect(server, &self.credentials(entry)).await?;
        source.excluded = excluded;
        source.has_inexact_sizes = self.options.inexact_sizes;
        let both = self.copy(entry, &mut source, account).await?;
        source.log_out().await;
        Ok(both)
    }

    fn credentials(&self, entry: &Entry) -> Credentials {
        let password = (entry.password.as_ref()).or(self.options.source_password.as_ref());
        Credentials {
            user: entry.source_user.clone(),
            master_user: self.options.master_user.clone(),
            password: password.cloned().unwrap_or_default(),
        }
    }

    async fn copy(
        &self,
        entry: &Entry,
        source: &mut impl Source,
        mut account: Account<Remote>,
    ) -> candor_transfer::Result<(Outcome, Comparison)> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let pass = MigrationPass {
            may_replace: self.options.replace,
            may_delete: self.options.allow_deletions,
            is_vouched_for: self.options.never_served,
            renumbers_high_validities: self.options.renumber_high_validities,
            asks_pop3: self.extras.asks_pop3(),
            first_modseq: ModSeq(now.as_millis() as u64),
            progress: &self.progress,
        };
        let strictness = Strictness {
            reads_all: self.options.compare_content,
            copy_is_maildir: false,
        };
        let (mut outcome, comparison) = if self.options.dry_run {
            pass.dry_run(source, &account).await?
        } else {
            let outcome = pass.run(source, &account).await?;
            let comparison = compare(source, &mut account, &outcome, strictness).await?;
            (outcome, comparison)
        };
        for &part in AccountPart::ALL {
            self.bring(part, entry, &account, &mut outcome).await?;
        }
        if self.options.cuts_over(&outcome, &comparison) {
            account.cut_over().await?;
        }
        Ok((outcome, comparison))
    }

    /// After the pass over the folders. Adds what it has left out to the outcome.
    async fn bring(
        &self,
        part: AccountPart,
        entry: &Entry,
        account: &Account<Remote>,
        outcome: &mut Outcome,
    ) -> candor_transfer::Result<()> {
        let (login, is_dry_run) = (&self.credentials(entry), self.options.dry_run);
        match part {
            // The pass has brought and compared these.
            AccountPart::Namespace
            | AccountPart::Folders
            | AccountPart::SpecialUses
            | AccountPart::Subscriptions => Ok(()),
            // No source shows these. `candor user import` brings the settings.
            AccountPart::Settings
            | AccountPart::Outbox
            | AccountPart::HiddenMail
            | AccountPart::HeldMail => Ok(()),
            AccountPart::Uidls => {
                let maildir = match &self.origin {
                    Origin::Maildir(pattern) => Some(entry.maildir(pattern)),
                    Origin::Imap(_) => None,
                };
                (self
                    .extras
                    .bring_pop3((maildir, login), account, is_dry_run, outcome))
                .await
            }
            AccountPart::Scripts => {
                let scripts = self.extras.bring_scripts(entry, login, account, is_dry_run);
                scripts
                    .await
                    .map(|left_out| outcome.left_out.extend(left_out))
            }
        }
    }
}
