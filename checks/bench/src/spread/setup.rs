//! The files of a fleet, made by `candor init`. The hosts need not be known on this machine.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, ensure};
use serde_json::json;

#[derive(clap::Args)]
pub struct Options {
    /// Where to write the files. Copy this folder to the same path on every machine
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Each node's cache
    #[arg(long, default_value_t = 1024)]
    cache_mib: u32,
    /// Each copy's log
    #[arg(long, default_value_t = 256)]
    log_mib: u32,
    /// The nodes whose disks take orders from `candor fault`
    #[arg(long, value_name = "N,..", value_delimiter = ',')]
    faulty: Vec<usize>,
    /// The server's program [default: `candor`, beside this one]
    #[arg(long)]
    candor: Option<PathBuf>,
    /// For `candor init`: the hosts with their racks and sites, --etcd, --data-dir, --lmtp-networks and so on
    #[arg(last = true, required = true)]
    init: Vec<String>,
}

pub fn run(options: &Options) -> anyhow::Result<()> {
    let beside = std::env::current_exe()?.with_file_name("candor");
    let program = options.candor.as_ref().unwrap_or(&beside);
    let out = std::path::absolute(&options.out)?;
    fs::create_dir_all(&out)?;
    let mut init = Command::new(program);
    init.args(["init", "--out"]).arg(&out).args(&options.init);
    let output = (init.output()).with_context(|| format!("cannot start {}", program.display()))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`candor init` said: {complaint}");

    let path_of = |id: usize| out.join(format!("node{id}.toml"));
    let read = |id| anyhow::Ok(fs::read_to_string(path_of(id))?.parse::<toml::Table>()?);
    let (first, mut nodes) = (read(1)?, Vec::new());
    for (member, id) in (first["nodes"].as_array().into_iter().flatten()).zip(1..) {
        let mut config = read(id)?;
        config["faulty_disks"] = options.faulty.contains(&id).into();
        config["cache_mib"] = options.cache_mib.into();
        config["cluster"]["log_mib"] = options.log_mib.into();
        // Thousands of clients share each driver's address.
        config["logins"]["connections_per_address"] = 0.into();
        // Other ports would clash where nodes share a host.
        if let Some(ports) = config["listen"].as_table_mut() {
            ports.retain(|name, _| ["imap", "imaps", "lmtp", "admin", "peer"].contains(&name));
        }
        fs::write(path_of(id), config.to_string())?;

        let peer = member["peer"].as_str().and_then(|it| it.rsplit_once(':'));
        let mut entry = serde_json::to_value(&config["listen"])?;
        (entry["id"], entry["host"]) = (id.into(), peer.context("no peer address")?.0.into());
        nodes.push(entry);
    }
    let token = fs::read_to_string(out.join("admin.token"))?;
    let manifest =
        json!({"nodes": nodes, "admin_token": token.trim(), "ca_file": out.join("ca.pem")});
    Ok(fs::write(out.join("cluster.json"), manifest.to_string())?)
}
