//! What a cluster's racks and sites must be like, and where its copies start out: `docs/operating/sites.md`.

use std::collections::{BTreeMap, BTreeSet};

use candor_cluster::{CoordinatorAddress, FirstRacks, Member};
use candor_tls::Connector;

use crate::{COPIES, Cluster, Config, CoordinatorChoice};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SiteMistake {
    #[error("give every host a site, or none")]
    SomeHaveNone,
    #[error(
        "site {site} has {nodes} of the {all} nodes. With three or more sites each must have less \
         than half, or the others could not outvote its loss"
    )]
    HalfOfTheNodes {
        site: String,
        nodes: usize,
        all: usize,
    },
    #[error(
        "site {0} needs at least two nodes, in different racks. With two sites, each must be able \
         to hold two copies of a database"
    )]
    OneRack(String),
    #[error(
        "site {site} has {members} of etcd's {all} members, and nothing could fail over without \
         it. Give each site less than half. With two sites, put a third member elsewhere"
    )]
    HalfOfEtcd {
        site: String,
        members: usize,
        all: usize,
    },
}

/// All that is wrong with these nodes' sites, and those of etcd's members.
pub fn site_mistakes(members: &[&Member], etcd_sites: &[String]) -> Vec<SiteMistake> {
    let sites = by_site(members);
    let (all, mut mistakes) = (members.len(), Vec::new());
    if !sites.is_empty() && members.iter().any(|it| it.site.is_none()) {
        return vec![SiteMistake::SomeHaveNone];
    }
    for (&site, own) in sites.iter().filter(|_| sites.len() > 1) {
        let (site, nodes) = (site.to_owned(), own.len());
        let in_etcd = etcd_sites.iter().filter(|it| **it == site).count();
        if in_etcd > 0 && 2 * in_etcd >= etcd_sites.len() {
            mistakes.push(SiteMistake::HalfOfEtcd {
                site: site.clone(),
                members: in_etcd,
                all: etcd_sites.len(),
            });
        }
        if sites.len() >= COPIES && 2 * nodes >= all {
            mistakes.push(SiteMistake::HalfOfTheNodes { site, nodes, all });
        } else if sites.len() < COPIES && racks_of(own).len() < 2 {
            mistakes.push(SiteMistake::OneRack(site));
        }
    }
    mistakes
}

/// The groups of nodes of which the first placement takes three for each database.
///
/// With three or more sites, those are the sites. With two, each site is cut in two between its
/// racks, so that any three groups span both. Otherwise they are the racks.
pub fn first_racks(members: &[&Member]) -> FirstRacks {
    let sites = by_site(members);
    let mut halves = BTreeMap::new();
    for (&site, own) in &sites {
        let (mut racks, mut sizes) = (racks_of(own), [0, 0]);
        racks.sort_by_key(|it| std::cmp::Reverse(it.len()));
        for rack in racks {
            let half = usize::from(sizes[1] < sizes[0]);
            sizes[half] += rack.len();
            halves.extend(rack.iter().map(|it| (&it.peer, (site, half))));
        }
    }
    match sites.len() {
        ..=1 => number(members.iter().filter_map(|it| it.rack.as_ref())),
        2 => number(members.iter().filter_map(|it| halves.get(&it.peer))),
        _ => number(members.iter().filter_map(|it| it.site.as_ref())),
    }
}

/// Numbers the groups from 1, in the order in which they first appear.
fn number<Group: Ord>(groups: impl Iterator<Item = Group>) -> FirstRacks {
    let mut numbers = BTreeMap::new();
    let number = |group| {
        let next = numbers.len() as u32 + 1;
        *numbers.entry(group).or_insert(next)
    };
    FirstRacks::new(groups.map(number).collect())
}

fn by_site<'a>(members: &[&'a Member]) -> BTreeMap<&'a str, Vec<&'a Member>> {
    let mut sites = BTreeMap::<_, Vec<_>>::new();
    for &member in members {
        if let Some(site) = &member.site {
            sites.entry(site.as_str()).or_default().push(member);
        }
    }
    sites
}

/// The nodes of one site, by rack. One without a rack is a rack of its own.
fn racks_of<'a>(members: &[&'a Member]) -> Vec<Vec<&'a Member>> {
    let mut racks = BTreeMap::<_, Vec<_>>::new();
    for (index, &member) in members.iter().enumerate() {
        let rack = member.rack.as_ref().ok_or(index);
        racks.entry(rack).or_default().push(member);
    }
    racks.into_values().collect()
}

impl Config {
    /// The members of etcd in this node's site are asked first. They are the nearest, and a watch
    /// on one of them outlasts the loss of any other site.
    pub fn coordinator_address(&self, tls: Option<Connector>) -> CoordinatorAddress {
        let (mut address, sites) = (
            self.cluster.coordinator_address(tls),
            self.cluster.etcd_sites(),
        );
        if let CoordinatorAddress::Etcd { urls, .. } = &mut address
            && urls.len() == sites.len()
        {
            let own = self.cluster.members[&self.node].site.as_ref();
            let mut members = Vec::from_iter(std::mem::take(urls).into_iter().zip(sites));
            // A place without nodes is next: it is there to outlast the sites.
            let with_nodes = self.cluster.site_names();
            members
                .sort_by_key(|(_, site)| (Some(*site) != own, with_nodes.contains(site.as_str())));
            urls.extend(members.into_iter().map(|(url, _)| url));
        }
        address
    }
}

impl Cluster {
    /// The site of each member of etcd. Empty if the config does not say.
    pub fn etcd_sites(&self) -> &[String] {
        match &self.coordinator {
            CoordinatorChoice::Etcd(etcd) => &etcd.sites,
            CoordinatorChoice::BuiltIn(_) => &[],
        }
    }

    /// Known if the config has a URL and a site for each member.
    pub fn site_of_etcd_member(&self, url: &str) -> Option<&str> {
        match &self.coordinator {
            CoordinatorChoice::Etcd(etcd) if etcd.urls.len() == etcd.sites.len() => {
                Some(&etcd.sites[etcd.urls.iter().position(|it| it == url)?])
            }
            _ => None,
        }
    }

    /// Those of the nodes in this config.
    pub fn site_names(&self) -> BTreeSet<&str> {
        let members = self.members.values();
        members.filter_map(|it| it.site.as_deref()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each word is a node: a letter for its site, and perhaps more for its rack.
    fn members(words: &str) -> Vec<Member> {
        let member = |(index, word): (usize, &str)| Member {
            peer: format!("mail{index}:1"),
            admin: String::new(),
            rack: Some(word[1..].to_owned()).filter(|it| !it.is_empty()),
            site: Some(word[..1].to_owned()).filter(|it| it != "-"),
        };
        words.split(' ').enumerate().map(member).collect()
    }

    fn groups(words: &str) -> Vec<u32> {
        (first_racks(&Vec::from_iter(&members(words))).numbers()).to_vec()
    }

    fn mistake(words: &str, etcd: &str) -> Option<String> {
        let etcd = Vec::from_iter(etcd.chars().map(String::from));
        let found = site_mistakes(&Vec::from_iter(&members(words)), &etcd);
        found.first().map(ToString::to_string)
    }

    #[test]
    fn the_first_placement_parts_sites_before_racks() {
        assert!(groups("- - -").is_empty());
        assert_eq!(groups("-x -y -x -z"), [1, 2, 1, 3]);
        assert_eq!(groups("ax ay ax az"), [1, 2, 1, 3]);
        assert_eq!(groups("ax ay bx by cx cy"), [1, 1, 2, 2, 3, 3]);
        assert_eq!(groups("ax ax ay az b b b"), [1, 1, 2, 2, 3, 4, 3]);
    }

    #[test]
    fn a_site_whose_loss_could_not_be_outvoted_is_a_mistake() {
        for (nodes, etcd) in [
            ("- - -", ""),
            ("a a a", "a"),
            ("a a b b c", "abc"),
            ("a a b b", "abc"),
        ] {
            assert_eq!(mistake(nodes, etcd), None, "{nodes}");
        }
        for (nodes, etcd, words) in [
            ("a b -", "", "every host"),
            ("a a b c", "", "site a has 2 of the 4 nodes"),
            ("a b c", "abb", "site b has 2 of etcd's 3"),
            ("a a b b", "ab", "site a has 1 of etcd's 2"),
            ("ax ay bx bx", "", "site b needs at least two"),
        ] {
            assert!(mistake(nodes, etcd).unwrap().contains(words), "{nodes}");
        }
    }
}
