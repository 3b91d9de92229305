//! All that a POP3 or a ManageSieve server sends to a migration.

use std::io::Cursor;

use candor_protocol::pop3::uidls;
use candor_transfer::imap::Credentials;
use candor_transfer::{Pop3Source, Result, SourceScripts};
use tokio::io::{join, sink};

use crate::rigs::sessions::block_on;

pub fn run(input: &[u8]) {
    for error in block_on(read_as_both(input))
        .into_iter()
        .filter_map(Result::err)
    {
        assert!(!error.to_string().contains('\x1b'));
    }
}

/// Gives the numbers of messages and of scripts.
async fn read_as_both(input: &[u8]) -> [Result<usize>; 2] {
    let credentials = Credentials {
        user: "ann".into(),
        master_user: Some("mover".into()),
        password: "secret".into(),
    };
    let stream = || join(Cursor::new(input.to_vec()), sink());
    let messages = async {
        let mut source = Pop3Source::over(stream(), &credentials).await?;
        let names = source.names().await?;
        assert!(names.values().all(|it| uidls::is_name(it)));
        Ok(source
            .header_digests(&Vec::from_iter(names.into_keys()))
            .await?
            .len())
    };
    let scripts = SourceScripts::over(stream(), &credentials).await;
    [messages.await, scripts.map(|it| it.sources.len())]
}

pub fn seeds() -> Vec<Vec<u8>> {
    let seeds = [
        "+OK\r\n+OK\r\nPIPELINING\r\n.\r\n+OK\r\n+OK\r\n1 a\r\n2 b\r\n.\r\n+OK\r\nA: b\r\n..\r\n\r\n.\r\n+OK\r\n.\r\n",
        "\"SASL\" \"PLAIN\"\r\nOK\r\nOK\r\n\"a\\\"\" ACTIVE\r\n{1}\r\nb\r\n\"c\"\r\nOK\r\n{5}\r\nkeep;\r\nOK\r\n\"\"\r\nOK\r\nNO \"gone\"\r\n",
    ];
    for (kind, seed) in seeds.iter().enumerate() {
        assert!(matches!(
            block_on(read_as_both(seed.as_bytes()))[kind],
            Ok(2)
        ));
    }
    Vec::from(seeds.map(Vec::from))
}
