//! How to reach etcd.

use std::net::IpAddr;
use std::path::{Path, PathBuf};

use candor_tls::PairFiles;

#[derive(Clone, PartialEq)]
pub struct Etcd {
    pub urls: Vec<String>,
    /// The site of each of its members, or none.
    pub sites: Vec<String>,
    /// Present if the URLs are `https`.
    pub tls: Option<EtcdFiles>,
}

#[derive(Clone, PartialEq)]
pub struct EtcdFiles {
    pub ca: PathBuf,
    pub own: Option<PairFiles>,
}

/// As they are given, in a file or on the command line.
#[derive(Default, clap::Args)]
pub struct EtcdPaths {
    /// For https URLs: the CA of etcd's certificates. These three are paths on the nodes
    #[arg(long, value_name = "FILE", requires = "etcd")]
    pub etcd_ca: Option<PathBuf>,
    /// The certificate that nodes show to etcd, if it asks for one
    #[arg(long, value_name = "FILE", requires_all = ["etcd_ca", "etcd_key"])]
    pub etcd_certificate: Option<PathBuf>,
    /// Its key
    #[arg(long, value_name = "FILE", requires = "etcd_certificate")]
    pub etcd_key: Option<PathBuf>,
}

impl Etcd {
    /// Relative paths start at `folder`.
    pub fn new(urls: Vec<String>, paths: &EtcdPaths, folder: &Path) -> Result<Self, EtcdMistake> {
        let own = match (&paths.etcd_certificate, &paths.etcd_key) {
            (Some(certificate), Some(key)) => Some(PairFiles {
                certificate: folder.join(certificate),
                key: folder.join(key),
            }),
            (None, None) => None,
            _ => return Err(EtcdMistake::HalfAPair),
        };
        let secure = urls.iter().filter(|url| url.starts_with("https:")).count();
        let tls = match &paths.etcd_ca {
            None if secure == 0 && own.is_none() => None,
            None => return Err(EtcdMistake::NoCa),
            Some(_) if secure < urls.len() => return Err(EtcdMistake::ClearUrl),
            Some(ca) => Some(EtcdFiles {
                ca: folder.join(ca),
                own,
            }),
        };
        let sites = Vec::new();
        Ok(Self { urls, sites, tls })
    }

    /// The first URL that leaves this host without TLS. No name is looked up.
    pub fn remote_cleartext_url(&self) -> Option<&String> {
        let is_local = |url: &str| {
            let url = reqwest::Url::parse(url).ok()?;
            let host = url.host_str()?.trim_matches(['[', ']']);
            Some(host == "localhost" || host.parse::<IpAddr>().is_ok_and(|it| it.is_loopback()))
        };
        (self.urls.iter()).find(|url| self.tls.is_none() && is_local(url) != Some(true))
    }
}

#[derive(Debug, thiserror::Error)]
pub enum EtcdMistake {
    #[error("give both etcd_certificate and etcd_key")]
    HalfAPair,
    #[error("TLS to etcd needs etcd_ca (--etcd-ca), the CA of etcd's certificates")]
    NoCa,
    #[error("with etcd_ca (--etcd-ca), every URL of etcd must start with https://")]
    ClearUrl,
}

pub fn check_etcd_url(text: &str) -> Result<String, &'static str> {
    match reqwest::Url::parse(text) {
        Ok(url) if matches!(url.scheme(), "http" | "https") => Ok(text.to_owned()),
        _ => Err("expected a URL like https://10.0.0.1:2379"),
    }
}
