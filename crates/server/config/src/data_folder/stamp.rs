//! The text of a data folder's layout file.
//!
//! Builds of level 1 compare all of it with their own layout. So to them a level reads as another
//! layout, and they refuse the folder before they touch a file.

const BEFORE_LEVEL: &str = " (format level ";
const AFTER_LEVEL: &str = ", which only a newer release may open)";
/// Stands for the layout until a copy has a commit.
const UNSETTLED: &str = "any kind";
/// The last builds of level 1 ended the file with this.
const LEVEL_1_ENDING: &str = ", and only a newer release may open it";

#[derive(Default)]
pub(super) struct Stamp {
    pub layout: Option<String>,
    /// The cluster's. Zero until the node has heard of it.
    pub level: u64,
}

impl Stamp {
    pub fn parse(text: &str) -> Self {
        let Some((layout, rest)) = text.split_once(BEFORE_LEVEL) else {
            let layout = Some(text.trim_end_matches(LEVEL_1_ENDING).to_owned());
            return Self { layout, level: 1 };
        };
        Self {
            layout: (layout != UNSETTLED).then(|| layout.to_owned()),
            // Only a later build can have worded it otherwise.
            level: (rest.trim_end_matches(AFTER_LEVEL).parse()).unwrap_or(u64::MAX),
        }
    }

    pub fn text(layout: Option<&str>, level: u64) -> String {
        let layout = layout.unwrap_or(UNSETTLED);
        format!("{layout}{BEFORE_LEVEL}{level}{AFTER_LEVEL}")
    }
}
