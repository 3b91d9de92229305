//! The pages of a copy that a restore has just written.

use candor_disk::{Disk, FileKind};
use candor_mail::{Offline, Unanswered};
use candor_store::{Config, Epoch, PAGE_BYTES, PageId, VerifiedPage};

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
