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

    /// The new images of the pages that jobs have changed. `None` if the copy has no old image of one.
    pub(super) fn amended(&self) -> Option<Vec<(PageId, VerifiedPage)>> {
        let amend = |(page, payload)| {
            let old = image(self.copy, &self.config, page)?;
            Some((page, old.amended(self.config.identity, page, payload)))
        };
        self.pages.changed_pages().map(amend).collect()
    }

    /// `None` if damage hides the answer.
    pub fn read<T>(&mut self, job: impl Fn(&mut Offline) -> Result<T, Unanswered>) -> Option<T> {
        let Self {
            copy,
            config,
            pages,
        } = self;
        loop {
            match job(pages) {
                Err(Unanswered::Needs(wanted)) => pages.load(
                    wanted
                        .iter()
                        .map(|&it| (it, image(*copy, config, it)))
                        .collect(),
                ),
                outcome => return outcome.ok(),
            }
        }
    }
}

fn image(copy: &dyn Disk, config: &Config, page: PageId) -> Option<VerifiedPage> {
    let read = copy.read_new(config.file(FileKind::Pages), page.offset(), 1, PAGE_BYTES);
    let (found, image) = VerifiedPage::recognise(&read.ok()?.0[0], config.identity)?;
    (found == page).then_some(image)
}
