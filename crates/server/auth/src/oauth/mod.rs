//! Checks OAuth access tokens that are signed JWTs (RFC 7519), against one issuer's keys.

mod keys;
mod signatures;
#[cfg(any(test, feature = "fuzzing"))]
pub mod testing;
#[cfg(test)]
mod tests;

use std::path::PathBuf;
use std::time::Duration;

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Header, Validation};
use reqwest::redirect::Policy;
use rustls::ClientConfig;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::BadSetting;
pub use keys::Keys;
use keys::{Key, Source};

/// By so much may our clock and the issuer's differ.
const CLOCK_LEEWAY_SECONDS: u64 = 5;
/// What says whether `email` is verified: in OpenID Connect, and in Microsoft's Entra ID.
const VERIFICATION_CLAIMS: [&str; 2] = ["email_verified", ENTRA_VERIFICATION_CLAIM];
const ENTRA_VERIFICATION_CLAIM: &str = "xms_edov";
/// Entra ID's issuers are in these, in Microsoft's public and national clouds.
const ENTRA_DOMAINS: [&str; 6] = [
    "microsoftonline.com",
    "microsoftonline.us",
    "microsoftonline.cn",
    "sts.windows.net",
    "chinacloudapi.cn",
    "ciamlogin.com",
];
/// Web firewalls refuse a request that has none.
const USER_AGENT: &str = concat!("candor/", env!("CARGO_PKG_VERSION"));

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// What a token's `iss` must be.
    pub issuer: String,
    /// What its `aud` must have.
    pub audience: String,
    /// Either this or `keys_file`.
    pub keys_url: Option<String>,
    /// The issuer's keys, as a JWK set.
    pub keys_file: Option<PathBuf>,
    /// The CA of `keys_url`. Without it, the system's.
    pub ca: Option<PathBuf>,
    /// One that every token must have.
    pub scope: Option<String>,
    /// The claim with the account's address. By default `email`.
    #[serde(default = "default_address_claim")]
    pub address_claim: String,
}

fn default_address_claim() -> String {
    "email".into()
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rejection {
    /// With the reason, for the log.
    Invalid(&'static str),
    /// Its key is not known, and the issuer cannot be asked.
    Undecided,
}

/// What a good token says.
#[derive(Debug, PartialEq)]
pub struct Bearer {
    pub address: String,
    /// From the time that it was checked for, until the token would be refused.
    pub lifetime: Duration,
}

pub struct Issuer {
    settings: Settings,
    keys: Keys,
}

impl Settings {
    pub fn check(&self) -> Result<(), BadSetting> {
        let is_https = |url| reqwest::Url::parse(url).is_ok_and(|url| url.scheme() == "https");
        let problem = match (&self.keys_url, &self.keys_file) {
            _ if self.issuer.is_empty() || self.audience.is_empty() => {
                "issuer and audience must not be empty"
            }
            (Some(url), None) if !is_https(url) => "keys_url must begin with https://",
            (Some(_), Some(_)) | (None, None) => "give either keys_url or keys_file",
            _ => return Ok(()),
        };
        Err(BadSetting(problem.into()))
    }

    fn is_of_entra(&self) -> bool {
        let issuer = reqwest::Url::parse(&self.issuer).ok();
        let host = issuer.as_ref().and_then(|it| it.host_str());
        let host = format!(".{}", host.unwrap_or_default());
        (ENTRA_DOMAINS.iter()).any(|it| host.ends_with(&format!(".{it}")))
    }

    /// Where users may type any address into their profile, these claims are all that tells.
    fn check_email(&self, claims: &Value) -> Result<(), Rejection> {
        if claims[ENTRA_VERIFICATION_CLAIM].is_null() && self.is_of_entra() {
            return Err(Rejection::Invalid(
                "Entra ID does not verify its email; set address_claim to upn, or add the claim xms_edov",
            ));
        }
        match (VERIFICATION_CLAIMS.iter()).all(|it| is_true_or_absent(&claims[it])) {
            true => Ok(()),
            false => Err(Rejection::Invalid("its address is not verified")),
        }
    }

    /// `None` if none of the `keys` has signed it.
    fn judge(
        &self,
        token: &str,
        header: &Header,
        keys: &[Key],
        unix_seconds: u64,
    ) -> Option<Result<Bearer, Rejection>> {
        let mut rules = Validation::new(header.alg);
        rules.set_required_spec_claims(&["exp", "iss", "aud"]);
        rules.set_issuer(&[&self.issuer]);
        rules.set_audience(&[&self.audience]);
        // The library would go by this host's clock alone.
        (rules.validate_exp, rules.validate_nbf) = (false, false);
        let algorithm = format!("{:?}", header.alg);
        let fits = |key: &&Key| {
            (header.kid.is_none() || key.id.is_none() || key.id == header.kid)
                && key.algorithm.as_ref().is_none_or(|it| *it == algorithm)
        };
        keys.iter().filter(fits).find_map(|key| {
            let error = match jsonwebtoken::decode(token, &key.decoding, &rules) {
                Ok(token) => return Some(self.bearer_of(&token.claims, unix_seconds)),
                Err(error) => error,
            };
            Some(Err(Rejection::Invalid(match error.kind() {
                ErrorKind::InvalidSignature | ErrorKind::InvalidAlgorithm => return None,
                ErrorKind::InvalidIssuer => "it is from another issuer",
                ErrorKind::InvalidAudience => "it is for another audience",
                _ => "it is malformed, or lacks exp, iss or aud",
            })))
        })
    }

    fn bearer_of(&self, claims: &Value, unix_seconds: u64) -> Result<Bearer, Rejection> {
        let lifetime = lifetime_of(claims, unix_seconds)?;
        let has = |granted: &Value, wanted: &str| match granted {
            Value::String(scopes) => scopes.split(' ').any(|it| it == wanted),
            Value::Array(scopes) => scopes.iter().any(|it| it == wanted),
            _ => false,
        };
        let is_granted = |scope: &str| has(&claims["scope"], scope) || has(&claims["scp"], scope);
        if !self.scope.as_deref().is_none_or(is_granted) {
            return Err(Rejection::Invalid("it lacks the scope"));
        }
        if self.address_claim == "email" {
            self.check_email(claims)?;
        }
        let address = claims[&self.address_claim].as_str().map(String::from);
        Ok(Bearer {
            address: address.ok_or(Rejection::Invalid("it names no address"))?,
            lifetime,
        })
    }
}

fn lifetime_of(claims: &Value, unix_seconds: u64) -> Result<Duration, Rejection> {
    let time = |name| match claims.get(name).map(Value::as_f64) {
        None => Ok(0),
        Some(Some(seconds)) => Ok(seconds as u64),
        Some(None) => Err(Rejection::Invalid("its exp or nbf is no number")),
    };
    if time("nbf")?.saturating_sub(CLOCK_LEEWAY_SECONDS) > unix_seconds {
        return Err(Rejection::Invalid("it is not valid yet"));
    }
    let end = time("exp")?.saturating_add(CLOCK_LEEWAY_SECONDS);
    let left = end.checked_sub(unix_seconds).map(Duration::from_secs);
    left.ok_or(Rejection::Invalid("it has expired"))
}

/// Some issuers write a truth value as a string or a number.
fn is_true_or_absent(claim: &Value) -> bool {
    match claim {
        Value::String(text) => text.eq_ignore_ascii_case("true") || text == "1",
        _ => claim.is_null() || claim == true || claim == 1,
    }
}

impl Issuer {
    /// Call it inside the runtime that is to fetch the keys.
    pub fn start(settings: Settings, tls: ClientConfig) -> Result<Self, BadSetting> {
        settings.check()?;
        let source = match &settings.keys_url {
            Some(url) => {
                let client = reqwest::Client::builder()
                    .user_agent(USER_AGENT)
                    .redirect(Policy::none());
                let client = client.no_proxy().tls_backend_preconfigured(tls).build();
                let client = client.map_err(|error| BadSetting(error.to_string()))?;
                Source::Url(client, url.clone())
            }
            None => Source::File(settings.keys_file.clone().unwrap_or_default()),
        };
        Ok(Self::with_source(settings, source))
    }

    fn with_source(settings: Settings, source: Source) -> Self {
        signatures::install();
        let keys = Keys::follow(source);
        Self { settings, keys }
    }

    pub fn keys(&self) -> &Keys {
        &self.keys
    }

    /// `unix_seconds` is the present time.
    pub async fn check(&self, token: &str, unix_seconds: u64) -> Result<Bearer, Rejection> {
        let header = read_header(token)?;
        let judge = |keys: &[Key]| self.settings.judge(token, &header, keys, unix_seconds);
        if let Some(outcome) = judge(&self.keys.current()) {
            return outcome;
        }
        // The issuer may have a new key.
        let keys = self.keys.fresh().await.ok_or(Rejection::Undecided)?;
        let foreign = Rejection::Invalid("none of the issuer's keys has signed it");
        judge(&keys).unwrap_or(Err(foreign))
    }
}

fn read_header(token: &str) -> Result<Header, Rejection> {
    let header = jsonwebtoken::decode_header(token).ok();
    // We know none of the extensions that a token may insist on.
    let header = header.filter(|it| it.crit.is_none());
    header.ok_or(Rejection::Invalid("it is no signed JWT"))
}
