use proptest::prelude::*;

use super::*;

const PASSWORD: &str = "sésame 1";
/// From `doveadm pw` of Dovecot 2.3.19.
const HASHES: &str = "\
{SHA512-CRYPT}$6$0sdbYrysCavQlW7r$zqL/6bO7c5W5e0SipFu5HnI44qW2nEgJPxC1jDBZqVfbRuMwA/jtdsFVPJ9VdOci2jmzpFnbALlrlavivTi.F.
{SHA512-CRYPT}$6$rounds=1234$sY3u5DYha1x0Wwri$/ljwhg13EMVxlX8OTiq/fOJO3I0ElksaWTod/HXIqB4qZKUrsH9Jrun1f4mplf.pMtnWwn964QFVwceQdOVuh0
{SHA256-CRYPT}$5$cqvoTOdLpvWz2rPw$blfjk32Tw6L2ym//LsGECujLaNyA.3DUu/zUZcfATu0
{MD5-CRYPT}$1$YymKXZK/$hRNZBShPyHAs1BiDF5dBQ1
{BLF-CRYPT}$2y$05$cp.53f36drBNvkKK3OGKduk3MLNEqrUyU.ltZ8VW4tHQcHWiPOtiW
{CRYPT}$2y$05$eFDAF62C0heI0WmVrY7/9eHZQ9saUmpzkbmV//u.VY5XQYyedoOOi
{DES-CRYPT}W5JdtPjvSehYM
{ARGON2I}$argon2i$v=19$m=32768,t=4,p=1$0PgXVqd8snvxLH0FgqsBPw$ADdUDOqOwByUvXTRpA8xmU/oWFmTMLorNKLMf8MDhYA
{ARGON2ID}$argon2id$v=19$m=65536,t=3,p=1$sOb7dwEFQrer8grt2gdpXQ$0rvTmZLNsRT+JuGc4SkIcknc8tYaouk5oF81u46m9cQ
{PBKDF2}$1$MuYC45MhxNUTqDYK$5000$c6213a38118f1971aafc5ae41211a915eb76d5f0
{SSHA}EhtezOvKDZtG1KzAMuplWOCvcAF6M23J
{SSHA256}B+Xz1FOFOKJkQwN2MdMzTXAs1TEHGqtYG0itipGEJHGp9r6U
{SSHA512}K2lGUFamMIpf5uQT+J1P6Jm+8+/BwyD975BohXuKuZAxTPelJGjCHkESPgPa9N5DC5CumScUwA9rkQhDTGsdrsQOQFE=
{SSHA.HEX}6c6f3c0f9d97487ca8ddf65e03061b0d4e12ae5dbac5b1ec
{SHA}LlvRe3Gwm0mZPhDkIncQGggAm7Y=
{SHA1}LlvRe3Gwm0mZPhDkIncQGggAm7Y=
{SHA256}KBhlyU5Np/6B/dqA8zk5Iiwk79feikj2+tcje8KosPU=
{SHA512}79QU7PPhPN0O9CVUZmAFZmOqkNie+sB79wTYxs7wDGJnpUPEH9WMHEQho7pSwkAn25nKtKMm7PfNixloMovMIA==
{PLAIN-MD5}e6050ee1cbdab94a412271d1bccf8d3f
{LDAP-MD5}5gUO4cvauUpBInHRvM+NPw==
{SMD5}S+FCXJ0Wqm8jgs+WKabI5tF+MCU=
{MD5}$1$7PGVzBBb$KVb9nk2cDTFD5Xu.pBcGG0
{SHA256.HEX}281865c94e4da7fe81fdda80f33939222c24efd7de8a48f6fad7237bc2a8b0f5
{PLAIN-MD5.B64}5gUO4cvauUpBInHRvM+NPw==
";
/// Other programs make these, and `doveadm pw -t` takes them.
const UNUSUAL_HASHES: &str = "\
{MD5-CRYPT}$1$a+ é!=_$xIWBQ9x4F/C5siDBP9Wa8/
{SHA256-CRYPT}$5$q+Zk-_==$27P6q1TUex8jziuP92bw5v5E/sScdWS.DwipXr4P5Q5
{SHA512-CRYPT}$6$#%&()+,-<=>?@[]~$Ylof5.VNSGLPbCDeHlu9/Kg6fqCf9GTggLcZc43VtdJsMjZeHiF0LJ788X1DDZI0ejPL1TrbhzUPrrxbhDJyU/
{CRYPT}$6$rounds=1000$rounds=1$x6hk1mPDLw8mVaFmZrebyuVPTFaSm4FL0bb5SYHa/sr1GjhMTJFK5vcJWgCU8NM3TJtfBiFz2PAiQ7TzFVFcB/
{SHA}LlvRe3Gwm0mZ PhDkIncQGggAm7Z=
";

fn fits(text: &str, password: &str) -> bool {
    let Ok(Secret::Hashed(stored)) = Secret::import(text, None) else {
        panic!("{text} is not imported");
    };
    Hash::parse(&stored)
        .unwrap()
        .fits(password.as_bytes())
        .unwrap()
}

#[test]
fn dovecots_hashes_fit_their_password_alone() {
    for hash in HASHES.lines().chain(UNUSUAL_HASHES.lines()) {
        assert!(fits(hash, PASSWORD), "{hash}");
        for wrong in ["Sésame 1", "", "sésame 1\0", hash] {
            assert!(!fits(hash, wrong), "{hash}");
        }
        assert_eq!(
            Hash::parse(hash).unwrap().is_strong(),
            hash.contains("ARGON2")
        );
    }
}

#[test]
fn the_bcrypt_with_signed_bytes_ignores_what_it_does_in_dovecot() {
    let hash = "{BLF-CRYPT}$2x$05$b0KiL/AMfI6eE.yIqhQzl.pL/DN9L4waM0SMAq0j4ld3ol3IeamuS";
    let verdicts = [PASSWORD, "Sésame 1", "sésame 2"].map(|it| fits(hash, it));
    assert_eq!(verdicts, [true, true, false]);
    assert!(
        Hash::parse(hash)
            .unwrap()
            .may_ignore_part_of(PASSWORD.as_bytes())
    );
}

#[test]
fn a_hash_that_is_cut_short_or_garbled_lets_no_other_password_in() {
    for hash in HASHES.lines().filter(|hash| !hash.contains("ARGON2")) {
        for at in 0..hash.len() {
            let (start, rest) = (&hash[..at], &hash[at + 1..]);
            for text in [
                start.into(),
                format!("{start}é{rest}"),
                format!("{start}${rest}"),
            ] {
                assert!(
                    !Hash::parse(&text).is_ok_and(|it| it.fits(b"wrong").unwrap()),
                    "{text}"
                );
            }
        }
    }
}

#[test]
fn a_plain_password_is_never_fit_to_be_stored() {
    for (text, scheme) in [
        ("{PLAIN}sésame 1", None),
        ("{cleartext}sésame 1", Some("SHA")),
        ("{PLAIN.B64}c8Opc2FtZSAx", None),
        ("sésame 1", Some("plain")),
    ] {
        assert_eq!(
            Secret::import(text, scheme),
            Ok(Secret::Clear(PASSWORD.into()))
        );
    }
}

#[test]
fn hashes_that_are_too_costly_or_could_never_fit_are_refused() {
    use BadPassword::*;
    let argon2 = |cost| {
        format!(
            "$argon2id$v=19${cost}${}${}",
            "A".repeat(22),
            "A".repeat(43)
        )
    };
    for (text, expected) in [
        (argon2("m=1048576,t=1,p=1"), TooCostly),
        (argon2("m=8,t=4000000000,p=1"), TooCostly),
        (argon2("m=4096,t=3,p=4294967295"), Malformed),
        (format!("$2y$14${}", "a".repeat(53)), TooCostly),
        (
            format!("$6$rounds=999999999$salt${}", "a".repeat(86)),
            TooCostly,
        ),
        (
            format!("{{PBKDF2}}$1$salt$2000000${}", "a".repeat(40)),
            TooCostly,
        ),
        ("{PBKDF2}$1$salt$5000$".into(), Malformed),
        (
            "{ARGON2ID}$argon2id$v=19$m=4096,t=3,p=1$c2FsdHNhbHQ".into(),
            Malformed,
        ),
        ("$6$salt$".into(), Malformed),
        ("*".into(), Malformed),
        (String::new(), Malformed),
        ("{PLAIN}".into(), Unusable),
        ("$y$j9T$salt$sum".into(), UnknownScheme),
        ("{CRAM-MD5}00".into(), UnknownScheme),
    ] {
        assert_eq!(Secret::import(&text, None), Err(expected), "{text}");
    }
}

/// Cheap ones, with each field at and around the edges of what is taken.
fn odd_hashes() -> impl Strategy<Value = String> {
    prop_oneof![
        "[./0-9A-Za-z]{13}",
        r"\$1\$[./a-z+=é ]{0,9}\$[./0-9A-Za-z]{22}",
        r"\$2[abxy]\$0[34]\$[./0-9A-Za-z]{53}",
        r"\$5\$rounds=(999|1000)\$[./a-z]{0,17}\$[./0-9A-Za-z]{43}",
        r"\$6\$(rounds=1000\$)?(rounds|[./a-z+=é ]{0,17})\$[./0-9A-Za-z]{86}",
        r"\{PBKDF2\}\$1\$[a-zé]{0,9}\$[+]?[0-9]\$[0-9a-f]{40}",
        r"\$argon2(i|id|d)\$(v=1[679]\$)?m=[0-9]{1,2},t=[0-2],p=[0-3](,(keyid|data)=A{0,12})?\$A{0,70}(\$A{0,90})?",
        r"\{S?(MD5|SHA(256|512)?)(\.HEX|\.B64)?\}([0-9a-f]{4}){0,40}",
        r"[{}$.,=aé0-9]{0,20}",
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    /// A panic would end the node, at the word of anybody who knows the account's name.
    #[test]
    fn no_password_fits_a_made_up_hash_or_makes_its_check_panic(
        text in odd_hashes(),
        password in prop::collection::vec(1..=u8::MAX, 0..300),
    ) {
        if let Ok(Secret::Hashed(stored)) = Secret::import(&text, None) {
            prop_assert!(!Hash::parse(&stored).unwrap().fits(&password).unwrap());
        }
    }
}
