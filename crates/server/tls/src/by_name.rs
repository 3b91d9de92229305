//! Choosing a certificate by the name that the client asks for (SNI).

use std::collections::HashSet;
use std::fmt;
use std::sync::Arc;

use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::{CertifiedKey, SingleCertAndKey};

use crate::material::Material;
use crate::reload::Loaded;
use crate::{Expiry, PairFiles, Reload, Reloaded, TlsError};

pub(crate) struct NamedPair {
    /// In lower case. A wildcard is as it is written: `*.example.org`.
    names: HashSet<String>,
    pair: Arc<SingleCertAndKey>,
}

impl NamedPair {
    pub fn new(material: &Material, files: &PairFiles) -> Result<Self, TlsError> {
        Ok(Self {
            pair: material.pair(files)?,
            names: material.dns_names(&files.certificate)?,
        })
    }
}

/// Certificates beside a port's usual one. Each is reloaded alone, so that one bad file holds up
/// no other's renewal.
#[derive(Default)]
pub struct NamedCertificates(Vec<Arc<Loaded<NamedPair>>>);

impl NamedCertificates {
    pub fn load(pairs: &[PairFiles]) -> Result<Arc<Self>, TlsError> {
        let load = |files: PairFiles| {
            Loaded::new(None, Some(files.clone()), move |material| {
                Some(NamedPair::new(material, &files)?)
                    .filter(|it| !it.names.is_empty())
                    .ok_or_else(|| TlsError::Nameless(files.certificate.clone()))
            })
        };
        let loaded = pairs.iter().cloned().map(load);
        Ok(Arc::new(Self(loaded.collect::<Result<_, _>>()?)))
    }

    fn each(&self, act: fn(&Loaded<NamedPair>) -> Reloaded) -> Reloaded {
        let (mut outcome, mut errors) = (Reloaded::Unchanged, Vec::new());
        for loaded in &self.0 {
            match act(loaded) {
                Reloaded::Unchanged => {}
                Reloaded::Replaced => outcome = Reloaded::Replaced,
                Reloaded::Refused(error) => errors.push(error),
            }
        }
        match errors.is_empty() {
            true => outcome,
            false => Reloaded::Refused(TlsError::Several(errors)),
        }
    }
}

impl Reload for NamedCertificates {
    fn look(&self) -> Reloaded {
        self.each(Loaded::look)
    }

    fn reload(&self) -> Reloaded {
        self.each(Loaded::reload)
    }

    /// Only the first to expire.
    fn expiries(&self) -> Vec<Expiry> {
        let all = self.0.iter().flat_map(|it| it.expiries());
        Vec::from_iter(all.min_by_key(|it| it.unix_seconds))
    }

    fn is_stale(&self) -> bool {
        self.0.iter().any(|it| it.is_stale())
    }
}

pub(crate) struct Resolver {
    pub usual: Arc<NamedPair>,
    pub others: Arc<NamedCertificates>,
}

impl Resolver {
    fn first_with(&self, name: &str) -> Option<Arc<NamedPair>> {
        let others = self.others.0.iter().map(|it| it.get());
        (std::iter::once(self.usual.clone()).chain(others)).find(|it| it.names.contains(name))
    }

    fn choose(&self, name: &str) -> Option<Arc<NamedPair>> {
        let name = name.trim_end_matches('.');
        let by_wildcard = || self.first_with(&format!("*.{}", name.split_once('.')?.1));
        self.first_with(name).or_else(by_wildcard)
    }
}

impl ResolvesServerCert for Resolver {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let chosen = hello.server_name().and_then(|name| self.choose(name));
        chosen.as_ref().unwrap_or(&self.usual).pair.resolve(hello)
    }
}

impl fmt::Debug for Resolver {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Resolver").finish_non_exhaustive()
    }
}
