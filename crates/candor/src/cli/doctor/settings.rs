//! What a valid config can still get wrong.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use candor_admin_api::Certificates;
use candor_config::Config;
use jiff::Timestamp;

use super::{Report, Verdict};

const RENEW_WITHIN_DAYS: i64 = 30;
const DAY_SECONDS: i64 = 24 * 3600;

pub fn check(file: &Path, config: &Config, certificates: &Certificates, report: &mut Report) {
    let valid = format!("{} is valid, for node {}", file.display(), config.node);
    report.add("config", Verdict::Fine(valid));
    let is_shared = std::fs::metadata(file).is_ok_and(|it| it.permissions().mode() & 0o077 != 0);
    let security = &config.security;
    let risks = [
        (is_shared, "others may read its secrets; chmod it to 0600"),
        (
            config.faulty_disks,
            "with faulty_disks, the admin token can destroy mail",
        ),
        (
            config.archive.is_none(),
            "there is no archive, so deleted mail cannot be brought back",
        ),
        (
            security.allow_cleartext_passwords,
            "allow_cleartext_passwords shows passwords to the network",
        ),
        (
            security.allow_cleartext_admin,
            "allow_cleartext_admin shows tokens to the network",
        ),
        (
            security.cleartext_between_nodes,
            "cleartext_between_nodes shows mail to the network",
        ),
    ];
    for (_, risk) in risks.into_iter().filter(|(applies, _)| *applies) {
        report.add("config", Verdict::Warning(risk.into()));
    }
    for (purpose, files) in certificates {
        for expiry in files.expiries() {
            let name = format!("{purpose} ({})", expiry.role);
            let seconds_left = expiry.unix_seconds - Timestamp::now().as_second();
            report.add("certificate", judge_expiry(&name, seconds_left));
        }
    }
}

fn judge_expiry(name: &str, seconds_left: i64) -> Verdict {
    match seconds_left.div_euclid(DAY_SECONDS) {
        ..0 => Verdict::Failed(format!("{name} has expired, or the clock is wrong")),
        days @ 0..RENEW_WITHIN_DAYS => {
            Verdict::Warning(format!("{name} expires in {days} days. Renew it"))
        }
        days => Verdict::Fine(format!("{name} lasts {days} more days")),
    }
}
