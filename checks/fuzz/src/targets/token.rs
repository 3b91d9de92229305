//! An OAuth token's header, its claims, and an issuer's key set, each on a line. Only the issuer's
//! own signature may get a token in.

use candor_auth::oauth::testing::{judge, key_set, sign};

pub fn run(input: &[u8]) {
    let own = key_set(1);
    assert_eq!(judge(&String::from_utf8_lossy(input), own.as_bytes()), None);
    let [header, claims, keys] = Vec::from_iter(input.splitn(3, |&byte| byte == b'\n'))[..] else {
        return;
    };
    assert_eq!(judge(&sign(2, header, claims), own.as_bytes()), None);
    let token = sign(1, header, claims);
    judge(&token, own.as_bytes());
    judge(&token, keys);
}

pub fn seeds() -> Vec<Vec<u8>> {
    let claims =
        r#"{"iss":"us","aud":["mail"],"exp":99999999999,"nbf":1,"scope":"imap","email":"a@x"}"#;
    let keys = r#"{"keys":[{"kty":"RSA","use":"sig","kid":"a","n":"AMEB","e":"AQAB"},
        {"kty":"EC","alg":"ES256","crv":"P-256","x":"AQ","y":"AQ"},
        {"kty":"OKP","crv":"Ed25519","x":"AQ"}]}"#;
    let seed = |alg| format!("{{\"alg\":\"{alg}\",\"kid\":\"a\"}}\n{claims}\n{keys}").into();
    Vec::from(["EdDSA", "RS256", "ES256", "HS256", "none"].map(seed))
}
