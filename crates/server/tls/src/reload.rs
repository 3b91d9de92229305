//! Following files that an operator or a renewal job replaces while the node runs.

use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};

use crate::material::Material;
use crate::{PairFiles, TlsError};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Expiry {
    /// `ca` or `own`.
    pub role: &'static str,
    pub unix_seconds: i64,
}

#[derive(Debug)]
pub enum Reloaded {
    /// There is nothing new to report.
    Unchanged,
    Replaced,
    /// What was in use stays in use.
    Refused(TlsError),
}

/// Both ways to reload read files, and so may block. Open connections are never touched.
pub trait Reload: Send + Sync {
    /// Acts on a change once two looks in a row have seen the same. A chain that is still being
    /// written can be valid and yet lack its intermediates.
    fn look(&self) -> Reloaded;
    /// Acts on the files as they are now.
    fn reload(&self) -> Reloaded;
    /// Of the certificates in use.
    fn expiries(&self) -> Vec<Expiry>;
    /// Whether the files hold something that was refused.
    fn is_stale(&self) -> bool;
}

type Build<T> = Box<dyn Fn(&Material) -> Result<T, TlsError> + Send + Sync>;

/// A value that is built from files, and replaced whole or not at all.
pub struct Loaded<T> {
    files: Vec<PathBuf>,
    certificates: Vec<(&'static str, PathBuf)>,
    build: Build<T>,
    current: RwLock<Current<T>>,
    /// A lock of its own, so that a hung disk holds up no handshake.
    seen: Mutex<Seen>,
}

struct Current<T> {
    value: Arc<T>,
    expiries: Vec<Expiry>,
    is_stale: bool,
}

/// `None` stands for files that could not be read.
struct Seen {
    latest: Option<Material>,
    judged: Option<Material>,
}

impl<T> Current<T> {
    fn new(
        material: &Material,
        certificates: &[(&'static str, PathBuf)],
        build: &Build<T>,
    ) -> Result<Self, TlsError> {
        let expiries = certificates.iter().map(|(role, file)| {
            let unix_seconds = material.expiry(file)?;
            Ok(Expiry { role, unix_seconds })
        });
        Ok(Self {
            value: Arc::new(build(material)?),
            expiries: expiries.collect::<Result<_, TlsError>>()?,
            is_stale: false,
        })
    }
}

impl<T> Loaded<T> {
    pub fn new(
        ca: Option<PathBuf>,
        own: Option<PairFiles>,
        build: impl Fn(&Material) -> Result<T, TlsError> + Send + Sync + 'static,
    ) -> Result<Arc<Self>, TlsError> {
        let (own, key) = own.map(|own| (("own", own.certificate), own.key)).unzip();
        let certificates: Vec<_> = ca.map(|ca| ("ca", ca)).into_iter().chain(own).collect();
        let files = certificates.iter().map(|(_, file)| file.clone());
        let files: Vec<_> = files.chain(key).collect();
        let (material, build): (_, Build<T>) = (Material::read(&files)?, Box::new(build));
        Ok(Arc::new(Self {
            current: RwLock::new(Current::new(&material, &certificates, &build)?),
            seen: Mutex::new(Seen {
                latest: Some(material.clone()),
                judged: Some(material),
            }),
            files,
            certificates,
            build,
        }))
    }

    pub fn get(&self) -> Arc<T> {
        self.current.read().value.clone()
    }

    fn judge(&self, seen: &mut Seen, read: Result<Material, TlsError>) -> Reloaded {
        seen.judged = read.as_ref().ok().cloned();
        match read.and_then(|it| Current::new(&it, &self.certificates, &self.build)) {
            Ok(current) => {
                *self.current.write() = current;
                Reloaded::Replaced
            }
            Err(error) => {
                self.current.write().is_stale = true;
                Reloaded::Refused(error)
            }
        }
    }
}

impl<T: Send + Sync> Reload for Loaded<T> {
    fn look(&self) -> Reloaded {
        let mut seen = self.seen.lock();
        let read = Material::read(&self.files);
        let before = std::mem::replace(&mut seen.latest, read.as_ref().ok().cloned());
        match seen.latest == before && seen.latest != seen.judged {
            true => self.judge(&mut seen, read),
            false => Reloaded::Unchanged,
        }
    }

    fn reload(&self) -> Reloaded {
        self.judge(&mut self.seen.lock(), Material::read(&self.files))
    }

    fn expiries(&self) -> Vec<Expiry> {
        self.current.read().expiries.clone()
    }

    fn is_stale(&self) -> bool {
        self.current.read().is_stale
    }
}
