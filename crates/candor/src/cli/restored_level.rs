//! The format level of a restored database, at which its cluster has to start.

use anyhow::ensure;
use candor_cluster::Build;
use candor_disk::{Disk, FileKind};
use candor_mail::{Answer, Offline, Operation, Query, Request, Unanswered};
use candor_store::{Config, Epoch, PAGE_BYTES, PageId, VerifiedPage};

/// If damage hides it, this build's is the safe one: no older build will then open the result.
pub fn find(copy: &dyn Disk, config: Config) -> anyhow::Result<u64> {
    let (build, database) = (Build::this().level, config.database);
    let level = read(copy, config).unwrap_or(build);
    ensure!(
        level <= build,
        "database {database} was at format level {level} by then, and this build reads up to level \
         {build}. Nothing was restored. Use the newer release, or --at a time before `candor upgrade finish`"
    );
    Ok(level)
}

fn read(copy: &dyn Disk, config: Config) -> Option<u64> {
    let image = |page: PageId| {
        let read = copy.read_new(config.file(FileKind::Pages), page.offset(), 1, PAGE_BYTES);
        let (found, image) = VerifiedPage::recognise(&read.ok()?.0[0], config.identity)?;
        (found == page).then_some(image)
    };
    let mut pages = Offline::new(Epoch(0));
    let request = Request {
        account: "anyone@invalid".parse().ok()?,
        incarnation: None,
        operation: Operation::Query(Query::Level),
        watch: None,
    };
    loop {
        match pages.query(&request, &Query::Level).map(|it| it.answer) {
            Ok(Answer::Level(level)) => return Some(level),
            Err(Unanswered::Needs(wanted)) => {
                pages.load(wanted.iter().map(|&it| (it, image(it))).collect())
            }
            _ => return None,
        }
    }
}
