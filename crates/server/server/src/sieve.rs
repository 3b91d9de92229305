//! The ManageSieve listener, and the settings of filtering.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use candor_admin_api::Connections;
use candor_config::Config;
use candor_protocol::filter::{self, Memory, Relay, Script, SpamScale};
use candor_protocol::managesieve;
use candor_service::HostService;
use tokio::io::AsyncWriteExt;

use super::entrance::ImapEntrance;
use super::listener::{Door, bind_when_free};

pub const CONNECTIONS: u64 = 256;
pub const REFUSAL: &str = "BYE (TRYLATER) \"Too many connections; try again later\"\r\n";

pub fn filter_settings(config: &Config) -> anyhow::Result<filter::Settings> {
    let hostname = rustix::system::uname().nodename().to_string_lossy().into();
    let relay = (config.delivery.relay.clone()).map(|it| Relay::new(it.into(), hostname));
    let (delivery, has_relay) = (&config.delivery, relay.is_some());
    let site_script = delivery.site_script.as_ref().map(|file| {
        compile(file, has_relay)
            .with_context(|| format!("cannot use the site_script {}", file.display()))
    });
    let global_scripts = delivery.global_scripts.as_ref().map(|folder| {
        compile_all(folder, has_relay)
            .with_context(|| format!("cannot use the global_scripts {}", folder.display()))
    });
    let spam_scale = delivery.spam_score.clone().map(|it| SpamScale {
        header: it.header,
        max_score: it.max.get().into(),
    });
    Ok(filter::Settings {
        site_script: site_script.transpose()?,
        global_scripts: global_scripts.transpose()?.unwrap_or_default().into(),
        spam_scale: spam_scale.map(Arc::new),
        relay,
        compiled: Default::default(),
        turns: Default::default(),
        memory: Memory::for_messages_of(config.limits.max_message_bytes as usize),
    })
}

fn compile(file: &Path, has_relay: bool) -> anyhow::Result<Arc<Script>> {
    let source = candor_text::read_settings(file)?;
    Ok(Script::compile(source.as_bytes(), has_relay)?.into())
}

fn compile_all(folder: &Path, has_relay: bool) -> anyhow::Result<BTreeMap<String, Arc<Script>>> {
    let mut scripts = BTreeMap::new();
    for entry in folder.read_dir()? {
        let file = entry?.file_name();
        if let Some(name) = file.to_str().and_then(|it| it.strip_suffix(".sieve")) {
            let script = compile(&folder.join(&file), has_relay);
            scripts.insert(name.into(), script.with_context(|| format!("in {file:?}"))?);
        }
    }
    Ok(scripts)
}

/// Mail does not wait for this port: scripts run without it.
pub async fn serve(
    address: SocketAddr,
    entrance: Arc<ImapEntrance>,
    settings: managesieve::Settings,
    service: HostService,
) {
    let listener = bind_when_free(address, "ManageSieve").await;
    let host = service.host.clone();
    let door = Door {
        listener,
        limit: CONNECTIONS,
        refusal: REFUSAL,
        admission: Some((host, candor_host::Client::Person)),
        connections: Connections::default(),
    };
    let open = door.connections.open.clone();
    let session = move |stream, peer| {
        // The last place is kept free, for as long as any connection has not logged in.
        if open.get().unsigned_abs() >= CONNECTIONS {
            settings.strangers.dismiss_oldest();
        }
        let (entrance, settings, service) = (entrance.clone(), settings.clone(), service.clone());
        async move {
            let Some((mut stream, _, mut login)) = entrance.admit(stream, peer, false).await else {
                return;
            };
            login.set_protocol("sieve");
            let service = service.under(login.master());
            match login.take_sieve_seats() {
                Some(_seats) => managesieve::serve(stream, settings, service, login).await,
                // A new socket has room for one line.
                None => _ = stream.write_all(REFUSAL.as_bytes()).await,
            }
        }
    };
    door.serve(session).await;
}
