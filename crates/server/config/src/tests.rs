use std::path::Path;

use super::*;

const FILE: &str = "/etc/candor/node.toml";

fn example() -> Config {
    let member = |id| Member {
        peer: format!("host{id}:4"),
        admin: format!("host{id}:3"),
        rack: Some(format!("hall-1/{id}")),
        site: Some(format!("town-{id}")),
    };
    let paths = EtcdPaths {
        etcd_ca: Some("ca".into()),
        etcd_certificate: Some("certificate".into()),
        etcd_key: Some("key".into()),
    };
    let etcd = Etcd::new(vec!["https://etcd:2379".into()], &paths, Path::new("/etc"));
    Config {
        node: NodeId(2),
        data_dir: "/mail/it's \"odd\"".into(),
        cache_mib: 4,
        faulty_disks: true,
        allow_unconfirmed_reads: true,
        return_space: true,
        listen: Listen {
            imaps: Some(([127, 0, 0, 1], 5).into()),
            pop3: Some(([127, 0, 0, 1], 110).into()),
            pop3s: None,
            lookups: Some(([127, 0, 0, 1], 10).into()),
            sieve: Some(([127, 0, 0, 1], 4190).into()),
            ..Listen::from_port([127, 0, 0, 1].into(), 1).unwrap()
        },
        tls: crate::certificates::tls_files(Path::new("/etc/tls")),
        security: Security {
            lmtp_networks: vec!["10.1.0.0/16".parse().unwrap()],
            lmtp_requires_tls: true,
            ..Security::default()
        },
        limits: Limits {
            max_message_bytes: 5000,
            imap_connections: 7,
            lmtp_connections: 8,
        },
        logins: Logins::UNLIMITED,
        auth: Auth::default(),
        events: candor_recorder::Settings {
            log: false,
            webhook: Some(candor_recorder::WebhookSettings {
                url: "https://hooks.example.test/mail".into(),
                secret: None,
                events: Some(vec!["move".into()]),
                ca: None,
            }),
            ..Default::default()
        },
        proxies: Proxies {
            imap_proxies: vec!["10.0.0.0/8".parse().unwrap()],
            lmtp_proxies: vec!["::1".parse().unwrap()],
        },
        delivery: Delivery {
            global_scripts: Some("/etc/global".into()),
            spam_score: Some(accounts::SpamScore {
                header: "X-Score".into(),
                max: 15.try_into().unwrap(),
            }),
            site_script: Some("/etc/site.sieve".into()),
            relay: Some("mx:25".to_owned().try_into().unwrap()),
            delimiters: String::from("-\"").try_into().unwrap(),
            detail_folders: true,
        },
        repair: RepairSettings {
            newer_patches: false,
            scrub_bytes_a_second: 3 * MIB,
            scrub_every: std::time::Duration::from_secs(9),
            kept_log_percent: 7,
            ..RepairSettings::default()
        },
        archive: Some(Archive {
            url: "s3://bucket/mail".into(),
            key_file: Some("/etc/candor/archive.key".into()),
            keep_days: 7,
            ..Archive::default()
        }),
        cold: Some(Cold {
            url: Some("s3://other/mail".into()),
            site: Some("east".into()),
            settle_seconds: 5,
            former: vec!["file:///old".into()],
            ..Cold::default()
        }),
        cluster: Cluster {
            keys: Keys::generate(),
            token_hashes: Default::default(),
            link_keys: crate::LinkKeys {
                other_peer_secrets: vec![[3; 32]],
                ..crate::LinkKeys::given_to(
                    NodeId(2),
                    &[(NodeId(2), candor_cluster::LinkKey::generate())].into(),
                )
            },
            databases: 6,
            log_mib: 64,
            first_racks: FirstRacks::new(vec![1, 2, 3]),
            fleet: FleetSettings {
                rebuild_after_seconds: 5,
                site_catch_up_mbit: 7,
            },
            coordinator: CoordinatorChoice::Etcd(etcd.unwrap()),
            members: (1..=3).map(|id| (NodeId(id), member(id))).collect(),
            added: Default::default(),
        },
    }
}

/// Returns the example with its first line that has this start replaced, and that line's number.
fn edited(start: &str, replacement: &str) -> (String, usize) {
    let text = example().to_toml();
    let mut lines: Vec<_> = text.lines().collect();
    let index = (lines.iter().position(|line| line.starts_with(start))).unwrap();
    lines[index] = replacement;
    (lines.join("\n"), index + 1)
}

#[track_caller]
fn assert_refused(text: &str, line: usize, words: &str) {
    let error = Config::parse(text, Path::new(FILE)).err();
    let message = error.expect("a refusal").to_string();
    let place = format!("{FILE}, line {line}: ");
    assert!(
        message.starts_with(&place) && message.contains(words),
        "expected {place}..{words}.., got {message}"
    );
}

#[test]
fn what_is_written_reads_back_the_same() {
    let mut config = example();
    assert!(Config::parse(&config.to_toml(), Path::new(FILE)).unwrap() == config);
    config.cluster.coordinator = CoordinatorChoice::BuiltIn("127.0.0.1:9".into());
    assert!(Config::parse(&config.to_toml(), Path::new(FILE)).unwrap() == config);
}

#[test]
fn a_token_counts_until_its_node_is_removed_or_the_configs_own_is_changed() {
    let mut config = example();
    let (operators, mut known) = (
        config.cluster.clone(),
        candor_cluster::Membership::default(),
    );
    known.token_hashes = [2, 4].map(|id| token_hash(NodeId(id), "added")).into();
    known.removed.insert(NodeId(3));
    let shared = |token| [token_hash(OPERATOR, token)].into();
    assert_eq!(
        operators.valid_tokens(&known),
        shared(&operators.keys.admin_token)
    );

    config.cluster = operators.as_given_to(NodeId(1));
    assert!(!config.to_toml().contains(&operators.keys.admin_token));
    let mut read = Config::parse(&config.to_toml(), Path::new(FILE)).unwrap();
    let holders = read
        .cluster
        .valid_tokens(&known)
        .into_iter()
        .map(|it| it.0.0);
    assert_eq!(Vec::from_iter(holders), [0, 1, 2, 4]);
    read.cluster.keys.admin_token = "changed".into();
    assert_eq!(read.cluster.valid_tokens(&known), shared("changed"));
}

#[test]
fn the_auth_table_reads_back_the_same_and_refuses_what_is_unsafe() {
    let table = "[auth]
master_users = ['root@a.test']
trusted_networks = ['10.0.0.0/8']
ldap = { urls = ['ldaps://a.test'], base = 'dc=test', ca = 'ca.pem' }
oauth = { issuer = 'us', audience = 'mail', keys_url = 'https://a.test/keys' }
sasl = { listen = '127.0.0.1:5' }";
    let config = Config::parse(&edited("# An [auth]", table).0, Path::new(FILE)).unwrap();
    assert!(Config::parse(&config.to_toml(), Path::new(FILE)).unwrap() == config);
    assert_eq!(
        config.auth.ldap.unwrap().ca,
        Some("/etc/candor/ca.pem".into())
    );
    for (good, bad, words) in [
        ("ldaps:", "http:", "is not ldap://"),
        ("ca = 'ca.pem'", "filter = '(dc=%d)'", "must have %u"),
        ("https:", "http:", "https://"),
        ("127.0.0.1", "0.0.0.0", "no TLS"),
    ] {
        let (text, line) = edited("# An [auth]", &table.replace(good, bad));
        assert_refused(&text, line, words);
    }
}

#[test]
fn a_relative_data_folder_lies_beside_the_file() {
    let (text, _) = edited("data_dir", "data_dir = 'data'");
    let config = Config::parse(&text, Path::new(FILE)).unwrap();
    assert_eq!(config.data_dir, Path::new("/etc/candor/data"));
}

#[test]
fn repair_settings_that_are_left_out_take_their_defaults() {
    let text = example().to_toml();
    let (before, rest) = text.split_once("[repair]").unwrap();
    let after = &rest[rest.find("[cluster]").unwrap()..];
    let read = |table| Config::parse(&format!("{before}{table}{after}"), Path::new(FILE));
    let mut expected = RepairSettings::default();
    assert_eq!(read("").unwrap().repair, expected);
    expected.paced = false;
    assert_eq!(read("[repair]\npaced = false\n").unwrap().repair, expected);
}

#[test]
fn a_scrub_rate_out_of_range_is_blamed_on_its_table() {
    let (text, _) = edited("scrub_mib", "scrub_mib_per_second = 9999999999999999");
    let line = edited("[repair]", "[repair]").1;
    assert_refused(&text, line, "scrub_mib_per_second must be");
}

#[test]
fn every_bad_line_is_named() {
    for (start, replacement, words) in [
        ("cache_mib", "cache_mib 4", "="),
        ("cache_mib", "cash_mib = 4", "unknown field `cash_mib`"),
        ("cache_mib", "cache_mib = 'many'", "invalid type"),
        ("cache_mib", "cache_mib = 0", "from 1 to"),
        ("cache_mib", "node = 2", "duplicate"),
        ("node =", "node = 9", "node 9 is not among"),
        ("data_dir", "data_dir = ''", "must name a folder"),
        ("lmtp =", "lmtp = 'nowhere'", "socket address"),
        ("lmtp =", "lmtp = '127.0.0.1:1'", "another listener"),
        ("lmtp =", "lmtp = '127.0.0.1:0'", "port 0"),
        ("imap_connections", "imap_connections = 0", "from 1 to"),
        ("imap_connections", "pop_connections = 1", "unknown field"),
        ("id = \"", "id = 'abc'", "32 hexadecimal digits"),
        ("databases", "databases = 0", "database"),
        ("log_mib", "log_mib = 1", "at least 32 MiB"),
        ("peer_secret", "peer_secret = ''", "64 hexadecimal digits"),
        ("admin_token", "admin_token = 'short'", "16 or more"),
        ("etcd", "etcd = []", "needs a URL"),
        ("etcd", "etcd = ['etcd:2379']", "expected a URL"),
        ("etcd", "etcd = ['http://etcd:2379']", "start with https"),
        ("imaps", "imaps = '127.0.0.1:1'", "another listener"),
        ("lmtp_networks", "lmtp_networks = ['mx1']", "10.0.0.0/24"),
        ("allow_cleartext_admin", "cleartext = true", "unknown field"),
        ("id = 3", "id = 1", "node 1 is listed twice"),
        ("peer = \"host3", "peer = 'host3'", "host:port"),
        ("peer = \"host3", "peer = 'host1:4'", "another node"),
    ] {
        let (text, line) = edited(start, replacement);
        assert_refused(&text, line, words);
    }
}

#[test]
fn something_missing_is_blamed_on_its_table() {
    let line_of = |header| edited(header, header).1;
    let without = |start| edited(start, "").0;
    assert_refused(&without("lmtp ="), line_of("[listen]"), "`lmtp`");
    assert_refused(&without("etcd"), line_of("[coordinator]"), "either");

    let text = example().to_toml();
    let (two_nodes, _) = text.rsplit_once("[[nodes]]").unwrap();
    assert_refused(two_nodes, line_of("[[nodes]]"), "at least 3 nodes");
}

fn lacking(starts: &[&str]) -> String {
    let text = example().to_toml();
    let is_kept = |line: &&str| !starts.iter().any(|start| line.starts_with(start));
    let lines = text
        .lines()
        .map(|line| if is_kept(&line) { line } else { "" });
    lines.collect::<Vec<_>>().join("\n")
}

#[test]
fn security_that_is_left_out_is_safe() {
    let text = lacking(&["[security]", "lmtp_net", "lmtp_req", "allow_", "cleartext"]);
    let security = Config::parse(&text, Path::new(FILE)).unwrap().security;
    assert!(!security.allow_cleartext_passwords && !security.allow_cleartext_admin);
    assert!(!security.cleartext_between_nodes);
    let is_listed = |text: &str| {
        let address = text.parse().unwrap();
        security.lmtp_networks.iter().any(|it| it.contains(address))
    };
    assert_eq!(
        ["127.0.0.9", "::1", "::ffff:127.0.0.1"].map(is_listed),
        [true; 3]
    );
    assert_eq!(
        ["10.0.0.1", "::2", "::ffff:10.0.0.1"].map(is_listed),
        [false; 3]
    );
}

#[test]
fn a_missing_certificate_is_never_taken_for_leave_to_go_without() {
    for (left_out, blamed, words) in [
        (&["mail_key"][..], "[tls]", "both mail_certificate and"),
        (&["ca ="], "[tls]", "all of ca"),
        (&["mail_"], "imaps", "imaps needs"),
        (&["mail_", "imaps"], "[security]", "lmtp_requires_tls needs"),
        (
            &["mail_", "imaps", "lmtp_req"],
            "[security]",
            "allow_cleartext_passwords = true",
        ),
        (&["ca =", "node_"], "[security]", "cleartext_between_nodes"),
        (&["etcd_ca"], "etcd", "needs etcd_ca"),
        (&["etcd_key"], "etcd", "both etcd_certificate and"),
    ] {
        assert_refused(&lacking(left_out), edited(blamed, "").1, words);
    }
}

#[test]
fn certificates_by_name_are_written_back_and_need_a_usual_one() {
    let (mut config, file) = (example(), Path::new("/etc/node.toml"));
    config.tls.sni.extend(config.tls.mail.clone());
    assert!(Config::parse(&config.to_toml(), file).unwrap() == config);
    config.tls.mail = None;
    let error = Config::parse(&config.to_toml(), file).err().unwrap();
    assert!(error.to_string().contains("[[tls.sni]] needs"));
}
