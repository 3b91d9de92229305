//! What is wrong with the sites.

use super::Severity::{Attention, Critical, Note};
use super::{Problem, ProblemKind};
use crate::status::SiteStatus;

pub(super) fn problems(sites: &[SiteStatus]) -> impl Iterator<Item = Problem> {
    // A cluster in one site was never meant to outlast it.
    let has_several = sites.len() > 1;
    sites.iter().filter_map(move |site| {
        let (name, risks) = (&site.name, site.risks.join("; "));
        let (severity, kind, text) = if site.gone {
            let text = format!(
                "Site {name} was declared gone, so its copies go to the other sites. Remove its \
                 nodes, or run `candor site back {name}`."
            );
            (Note, ProblemKind::SiteDown, text)
        } else if site.nodes_up == 0 && site.needs_operator {
            let text = format!(
                "No node of site {name} answers, and mail is saved only once two sites have it. To \
                 go on in one site, run `candor site gone {name}`."
            );
            (Critical, ProblemKind::SiteDown, text)
        } else if site.nodes_up == 0 {
            let text = format!(
                "No node of site {name} answers. Its copies are waited for, and not rebuilt. If it \
                 will not be back soon, see `candor site gone`."
            );
            (Attention, ProblemKind::SiteDown, text)
        } else if has_several && !site.loss_is_survived {
            let text = format!("The loss of site {name} would not be survived: {risks}.");
            (Attention, ProblemKind::SiteLoss, text)
        } else {
            return None;
        };
        Some(Problem::new(severity, kind, text))
    })
}
