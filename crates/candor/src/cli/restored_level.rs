//! The format level of a restored database, at which its cluster has to start.

use anyhow::ensure;
use candor_admin_api::later_orders::ask;
use candor_cluster::Build;
use candor_disk::{Disk, FileKind};
use candor_mail::{Address, Answer, Offline, Query, Unanswered};
use candor_store::{Config, Epoch, PAGE_BYTES, PageId, VerifiedPage};

/// If damage hides it, this build's is the safe one: no older build will then open the result.
pub fn find(copy: &dyn Disk, config: Config) -> anyhow::Result<u64> {
    let (build, database) = (Build::this().level, config.database);
    let level = match RestoredPages::new(copy, config)
        .read(|it| ask(it, &Address::anyone(), Query::Level))
    {
        Some(Answer::Level(level)) => level,
        _ => build,
    };
    ensure!(
        level <= build,
        "database {database} was at format level {level} by then, and this build reads up to level \
         {build}. Nothing was restored. Use the newer release, or --at a time before `candor upgrade finish`"
    );
    Ok(level)
}

/// The pages of a copy that a restore has just written.
pub struct RestoredPages<'a> {
    copy: &'a dyn Disk,
    config: Config,
    pages: Offline,
}

impl<'a> RestoredPages<'a> {
    pub fn new(copy: &'a dyn Disk, config: Config) -> Self {
        Self {
            copy,
            config,
            pages: Offline::new(Epoch(0)),
        }
    }

    /// `None` if damage hides the answer.
    pub fn read<T>(&mut self, job: impl Fn(&mut Offline) -> Result<T, Unanswered>) -> Option<T> {
        let Self {
            copy,
            config,
            pages,
        } = self;
        let image = |page: PageId| {
            let read = copy.read_new(config.file(FileKind::Pages), page.offset(), 1, PAGE_BYTES);
            let (found, image) = VerifiedPage::recognise(&read.ok()?.0[0], config.identity)?;
            (found == page).then_some(image)
        };
        loop {
            match job(pages) {
                Err(Unanswered::Needs(wanted)) => {
                    pages.load(wanted.iter().map(|&it| (it, image(it))).collect())
                }
                outcome => return outcome.ok(),
            }
        }
    }
}
