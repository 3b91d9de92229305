use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use serde_json::json;

use super::testing::{judge, key_set, settings, sign};
use super::*;

const HEADER: &[u8] = br#"{"alg":"EdDSA"}"#;

/// Good ones, but for `name`. Null leaves that out.
fn claims(name: &str, value: Value) -> Vec<u8> {
    let exp = jsonwebtoken::get_current_timestamp() + 600;
    let mut claims =
        json!({"iss": "us", "aud": "mail", "exp": exp, "scope": "a imap", "email": "a@x"});
    claims[name] = value;
    claims
        .as_object_mut()
        .unwrap()
        .retain(|_, it| !it.is_null());
    claims.to_string().into()
}

#[test]
fn every_claim_must_fit() {
    let now = jsonwebtoken::get_current_timestamp();
    for (name, value, is_good) in [
        ("aud", json!(["web", "mail"]), true),
        ("scope", json!(["imap"]), true),
        ("email_verified", json!(true), true),
        ("email_verified", json!(false), false),
        ("email_verified", json!("True"), true),
        ("email_verified", json!("False"), false),
        ("email_verified", json!(1), true),
        ("email_verified", json!(0), false),
        ("nbf", json!(now), true),
        ("nbf", json!("tomorrow"), false),
        ("exp", json!(now - 10), false),
        ("exp", json!(null), false),
        ("exp", json!("never"), false),
        ("nbf", json!(now + 600), false),
        ("iss", json!("them"), false),
        ("iss", json!(null), false),
        ("aud", json!("web"), false),
        ("aud", json!([]), false),
        ("aud", json!(null), false),
        ("scope", json!("imaps"), false),
        ("email", json!(null), false),
    ] {
        let token = sign(1, HEADER, &claims(name, value.clone()));
        let address = judge(&token, key_set(1).as_bytes());
        assert_eq!(address, is_good.then(|| "a@x".into()), "{name}: {value}");
    }
}

#[test]
fn only_entras_issuers_must_say_that_the_email_is_verified() {
    for (issuer, is_of_entra) in [
        ("https://login.microsoftonline.com/tenant/v2.0", true),
        ("https://STS.windows.net/tenant/", true),
        ("https://login.partner.microsoftonline.cn/tenant/v2.0", true),
        ("https://tenant.ciamlogin.com/tenant/v2.0", true),
        ("https://notciamlogin.com", false),
        ("https://login.example.org/sts.windows.net", false),
        ("us", false),
    ] {
        let settings = Settings {
            issuer: issuer.into(),
            ..settings()
        };
        let is_taken = |claims| settings.check_email(&claims).is_ok();
        assert_eq!(is_taken(json!({"email_verified": true})), !is_of_entra);
        assert!(is_taken(json!({"xms_edov": true})), "{issuer}");
    }
}

#[test]
fn a_token_needs_the_signature_of_a_public_key_in_the_set() {
    let claims = claims("sub", json!("a"));
    let message = |header: &str| format!("{}.{}", BASE64.encode(header), BASE64.encode(&claims));
    let shared = message(r#"{"alg":"HS256"}"#);
    let secret = ring::hmac::Key::new(ring::hmac::HMAC_SHA256, b"secret");
    for token in [
        sign(2, HEADER, &claims),
        sign(1, br#"{"alg":"ES256"}"#, &claims),
        sign(1, br#"{"alg":"EdDSA","crit":["x"]}"#, &claims),
        message(r#"{"alg":"none"}"#) + ".",
        message(r#"{"alg":"EdDSA"}"#) + ".",
        format!(
            "{shared}.{}",
            BASE64.encode(ring::hmac::sign(&secret, shared.as_bytes()))
        ),
    ] {
        assert_eq!(judge(&token, key_set(1).as_bytes()), None, "{token}");
    }
}

#[tokio::test]
async fn a_new_key_is_fetched_and_an_outage_refuses_no_token() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let issuer = Issuer::with_source(settings(), Source::File(file.path().into()));
    let check = async |key| {
        issuer
            .check(
                &sign(key, HEADER, &claims("sub", json!("a"))),
                jsonwebtoken::get_current_timestamp(),
            )
            .await
    };
    std::fs::write(&file, key_set(1)).unwrap();
    assert!(check(1).await.is_ok());
    std::fs::write(&file, "down").unwrap();
    assert_eq!(check(2).await, Err(Rejection::Undecided));
    assert!(check(1).await.is_ok());
    std::fs::write(&file, key_set(2)).unwrap();
    assert!(check(2).await.is_ok());
    assert!(matches!(check(1).await, Err(Rejection::Invalid(_))));
}
