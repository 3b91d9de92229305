//! What a ManageSieve client sends, and after a NUL a message that is then delivered to its account.

use candor_protocol::{lmtp, managesieve};
use tokio::io::join;

use crate::rigs::sessions::{Mail, PEER, block_on};
use crate::samples::{ANN, first_changes};

pub fn run(input: &[u8]) {
    let mut parts = input.splitn(2, |&byte| byte == 0);
    let (commands, message) = (
        parts.next().unwrap_or_default(),
        parts.next().unwrap_or_default(),
    );
    let (mail, mut output) = (Mail::after(first_changes()), Vec::new());
    block_on(managesieve::serve(
        join(commands, &mut output),
        Default::default(),
        mail.clone(),
        mail.clone(),
    ));
    assert!(String::from_utf8(output).unwrap().ends_with("\r\n"));

    let start = format!("LHLO a\r\nMAIL FROM:<>\r\nRCPT TO:<{ANN}>\r\nDATA\r\n");
    let (dialogue, mut output) = (
        [start.as_bytes(), message, b"\r\n.\r\n"].concat(),
        Vec::new(),
    );
    block_on(lmtp::serve(
        join(&dialogue[..], &mut output),
        PEER,
        Default::default(),
        mail,
        Default::default(),
    ));
    // No script can make mail wait.
    let output = String::from_utf8(output).unwrap();
    assert!(!output.contains("\r\n451 "), "{output}");
}

pub fn seeds() -> Vec<Vec<u8>> {
    let script = r#"require ["fileinto", "mailbox", "imap4flags"]; fileinto :create :flags "a" "A/B"; keep;"#;
    let login = "AGFubkB4LnRlc3QAc2VjcmV0";
    let seeds = [
        format!(
            "AUTHENTICATE \"PLAIN\" \"{login}\"\r\nPUTSCRIPT \"a\" {{{}+}}\r\n{script}\r\nSETACTIVE \"a\"\r\n\
             RENAMESCRIPT \"a\" \"b\\\"\"\r\nLISTSCRIPTS\r\nLOGOUT\r\n\0Subject: a\r\n\r\nb",
            script.len()
        ),
        format!(
            "CAPABILITY\r\nNOOP \"a\"\r\nAUTHENTICATE \"PLAIN\"\r\n{{24+}}\r\n{login}\r\nHAVESPACE \"a\" 5\r\n\
             CHECKSCRIPT \"keep\"\r\nPUTSCRIPT \"a\" \"stop;\"\r\nGETSCRIPT \"a\"\r\nDELETESCRIPT \"a\"\r\n"
        ),
    ];
    Vec::from(seeds.map(String::into_bytes))
}
