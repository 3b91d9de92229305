//! The listeners for clients, and what serves each.

use std::sync::Arc;
use std::time::Duration;

use candor_admin_api::Connections;
use candor_admin_api::events::Events;
use candor_admin_api::faults::Injectors;
use candor_admin_api::overseer::Overseer;
use candor_admin_api::{self as admin, Admin};
use candor_cluster::{Coordinator, Crowd};
use candor_config::Config;
use candor_disk::FileKind;
use candor_host::Client;
use candor_login::{Authorities, Gate, Passwords, Sessions, start_keepers};
use candor_protocol::intake::Budget;
use candor_protocol::{filter, imap, lmtp, managesieve, sasl};
use candor_recorder::Recorder;
use candor_service::HostService;
use candor_threads::{Pool, Threads};
use candor_tls::Acceptor;

use super::entrance::{AdminEntrance, ImapEntrance, LmtpEntrance, NOT_LISTED, SaslEntrance};
use super::listener::{Door, bind};
use super::pop3::{self, Pop3};
use super::tls::NodeTls;
use super::{lookups, memory_shares, sieve};

/// For all the messages on their way in, however many and large they are.
const INTAKE_BYTES: usize = 128 << 20;
const INTAKE_PATIENCE: Duration = Duration::from_secs(30);
const ADMIN_SESSIONS: usize = 256;
/// With room for displaced sessions that have yet to close.
const ADMIN_CONNECTIONS: u64 = ADMIN_SESSIONS as u64 + 128;
/// Postfix has one for each `smtpd` process.
const SASL_CONNECTIONS: u64 = 1024;
const FILES_PER_ADMIN_CONNECTION: u64 = 2;
const FILES_PER_PEER: u64 = 8;
const SPARE_FILES: u64 = 64;

const IMAP_REFUSAL: &str = "* BYE [UNAVAILABLE] Too many connections; try again later\r\n";
const IMAP_CROWDED: &str = "* BYE [UNAVAILABLE] Too many connections from your address\r\n";
/// Words in the clear would look like a broken handshake, and a handshake costs too much.
const TLS_REFUSAL: &str = "";
/// The protocol has no words for it.
const SASL_REFUSAL: &str = "";
const LMTP_REFUSAL: &str = "421 4.3.2 Too many connections; try again later\r\n";
const HTTP_REFUSAL: &str =
    "HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\ncontent-length: 0\r\n\r\n";

pub struct Doors {
    imap: Door,
    imaps: Option<Door>,
    lmtp: Door,
    admin: Door,
    sasl: Option<Door>,
    filter: filter::Settings,
    threads: Threads,
}

impl Doors {
    pub async fn bind(
        config: &Config,
        open_files: Option<u64>,
        threads: &Threads,
    ) -> anyhow::Result<Self> {
        let door_in = async |pool: &Pool, address, purpose, limit, refusal| {
            anyhow::Ok(Door {
                listener: pool.spawn(bind(address, purpose)).await?,
                limit,
                refusal,
                connections: Connections::default(),
                admission: None,
            })
        };
        let door = |address, purpose, limit, refusal| {
            door_in(&threads.sessions, address, purpose, limit, refusal)
        };
        let listen = config.listen;
        let [imap, lmtp] = connection_limits(config, open_files);
        let imap = door(listen.imap, "IMAP", imap, IMAP_REFUSAL).await?;
        let imaps = match listen.imaps {
            // The two ports share one limit.
            Some(address) => Some(Door {
                connections: imap.connections.clone(),
                ..door(address, "IMAPS", imap.limit, TLS_REFUSAL).await?
            }),
            None => None,
        };
        let sasl = match &config.auth.sasl {
            Some(sasl) => Some(door(sasl.listen, "SASL", SASL_CONNECTIONS, SASL_REFUSAL).await?),
            None => None,
        };
        Ok(Self {
            filter: sieve::filter_settings(config)?,
            sasl,
            imap,
            imaps,
            lmtp: door(listen.lmtp, "LMTP", lmtp, LMTP_REFUSAL).await?,
            threads: threads.clone(),
            admin: door_in(
                &threads.admin,
                listen.admin,
                "admin",
                ADMIN_CONNECTIONS,
                HTTP_REFUSAL,
            )
            .await?,
        })
    }

    pub fn open(
        mut self,
        config: &Config,
        tls: NodeTls,
        service: HostService,
        coordinator: Coordinator,
        injectors: Injectors,
        shutdown: &super::Shutdown,
    ) -> anyhow::Result<Overseer> {
        let threads = self.threads.clone();
        let among_admin_tasks = threads.admin.enter();
        let overseer = Overseer::start(
            service.host.clone(),
            coordinator.clone(),
            config.cluster.clone(),
        );
        let (host, keepers) = (
            service.host.clone(),
            start_keepers(&service.host, &config.cluster.secret().0),
        );
        if tls.imap.is_some() {
            crate::ticket_keys::share(tls.ticket_keys, host.clone(), keepers.clone());
        }
        let passwords = Passwords::start(keepers, move || host.copies().copy_count())?;
        let people = std::iter::once(&mut self.imap).chain(&mut self.imaps);
        let people = people.map(|door| (door, Client::Person));
        for (door, client) in people.chain([(&mut self.lmtp, Client::MailServer)]) {
            door.admission = Some((service.host.clone(), client));
        }
        let hurried = |acceptor: Acceptor| {
            let host = service.host.clone();
            acceptor.hurried_when(move || host.calls().is_short_of_time())
        };
        let (imap_tls, lmtp_tls) = (tls.imap.map(hurried), tls.lmtp.map(hurried));
        let budget = Budget::new(INTAKE_BYTES, INTAKE_PATIENCE);
        memory_shares::keep_dividing(service.host.clone(), budget.clone(), config.cache_bytes())?;
        let (max_message_bytes, security) = (config.limits.max_message_bytes, &config.security);

        let recorder = Recorder::start(config.node.0, &config.data_dir, &config.events)?;
        shutdown.recorder.get_or_init(|| recorder.clone());
        let authorities = Authorities::start(&config.auth)?;
        let sessions = Sessions::default();
        let admin = Admin {
            events: Events::start(
                &service,
                overseer.clone(),
                recorder,
                sessions.clone(),
                authorities.oauth_keys(),
                &config.data_dir,
            ),
            master_users: config.auth.master_users.clone(),
            has_cleartext_links: config.security.cleartext_between_nodes,
            lost_names: Default::default(),
            spelling_pass: Default::default(),
            last_recheck: Default::default(),
            readings: Default::default(),
            filter: self.filter.clone(),
            service: service.clone(),
            overseer: overseer.clone(),
            shutdown: shutdown.lmtp.clone(),
            coordinator,
            injectors,
            passwords: passwords.clone(),
            certificates: tls.certificates,
            connections: vec![
                ("imap", self.imap.connections.clone()),
                ("lmtp", self.lmtp.connections.clone()),
                ("admin", self.admin.connections.clone()),
            ],
        };
        tokio::spawn(admin::expiry::Sweeper::new(&admin).run());
        tokio::spawn(admin::messages::indexer::run(admin.service.host.clone()));
        let router = admin.into_router();
        let entrance = AdminEntrance {
            tls: tls.admin,
            allows_cleartext: security.allow_cleartext_admin,
        };
        // Anybody may stay for ever by asking for `/healthz`, so a plain limit would not do.
        let crowd = Crowd::new(ADMIN_SESSIONS);
        tokio::spawn(self.admin.serve(move |stream, peer| {
            let (entrance, router) = (entrance.clone(), router.clone());
            crowd.admit(peer.ip(), async move {
                let socket = socket2::SockRef::from(&stream).try_clone().ok()?;
                admin::serve(entrance.admit(stream).await?, socket, router)
                    .await
                    .ok()
            })
        }));

        drop(among_admin_tasks);

        let _among_sessions = threads.sessions.enter();
        tokio::spawn(candor_service::send_due_redirects(
            service.clone(),
            self.filter.clone(),
        ));
        let turns = self.filter.turns.clone();
        let settings = Arc::new(lmtp::Settings {
            hostname: rustix::system::uname().nodename().to_string_lossy().into(),
            max_message_bytes,
            requires_tls: security.lmtp_requires_tls,
            delimiters: config.delivery.delimiters.clone().into(),
            shutdown: shutdown.lmtp.clone(),
            detail_folders: config.delivery.detail_folders,
            filter: self.filter,
            ..Default::default()
        });
        let entrance = Arc::new(LmtpEntrance {
            proxies: config.proxies.lmtp_proxies.clone(),
            networks: security.lmtp_networks.clone(),
            tls: lmtp_tls,
            not_listed: NOT_LISTED,
        });
        if let Some(address) = config.listen.lookups {
            let entrance = Arc::new(LmtpEntrance {
                not_listed: lookups::REFUSAL,
                ..(*entrance).clone()
            });
            let (settings, service) = (settings.clone(), service.clone());
            tokio::spawn(lookups::serve(address, entrance, settings, service));
        }
        let shared = (entrance, settings, service.clone(), budget.clone());
        tokio::spawn(self.lmtp.serve(move |stream, peer| {
            let (entrance, settings, service, budget) = shared.clone();
            async move {
                if let Some((stream, client)) = entrance.admit(stream, peer).await {
                    lmtp::serve(stream, client, settings, service.metered(), budget).await;
                }
            }
        }));

        let gate = Gate::new(
            service.clone(),
            passwords,
            authorities,
            sessions,
            config.logins,
        );
        if let Some((door, settings)) = self.sasl.zip(config.auth.sasl.as_ref()) {
            let (networks, gate) = (settings.networks.clone(), gate.clone());
            let entrance = SaslEntrance { networks, gate };
            tokio::spawn(door.serve(move |stream, peer| {
                let login = entrance.admit(&stream, peer);
                async move {
                    if let Some(login) = login {
                        sasl::dovecot::serve(stream, login).await;
                    }
                }
            }));
        }

        let settings = Arc::new(imap::Settings {
            max_message_bytes,
            searches: imap::SearchBudget::for_threads(threads.sessions.max_helpers()),
            requires_tls: !security.allow_cleartext_passwords,
            shedding: shutdown.imap.clone(),
            ..Default::default()
        });
        let entrance = Arc::new(ImapEntrance {
            proxies: config.proxies.imap_proxies.clone(),
            gate: gate.clone(),
            tls: imap_tls.clone(),
            crowded: IMAP_CROWDED,
        });
        let pop3 = Pop3 {
            entrance: Arc::new(ImapEntrance {
                crowded: pop3::REFUSAL,
                ..(*entrance).clone()
            }),
            settings: candor_protocol::pop3::Settings {
                requires_tls: settings.requires_tls,
                room: Default::default(),
            },
            service: service.clone(),
            limit: self.imap.limit,
            connections: self.imap.connections.clone(),
        };
        for (address, starts_with_tls) in [(config.listen.pop3, false), (config.listen.pop3s, true)]
        {
            if let Some(address) = address {
                tokio::spawn(pop3.clone().serve(address, starts_with_tls));
            }
        }
        if let Some(address) = config.listen.sieve {
            let entrance = ImapEntrance {
                proxies: config.proxies.imap_proxies.clone(),
                gate,
                tls: imap_tls,
                crowded: sieve::REFUSAL,
            };
            let settings = managesieve::Settings {
                requires_tls: settings.requires_tls,
                has_relay: config.delivery.relay.is_some(),
                turns,
                shedding: shutdown.imap.clone(),
                strangers: Default::default(),
            };
            tokio::spawn(sieve::serve(
                address,
                entrance.into(),
                settings,
                service.clone(),
            ));
        }
        tokio::spawn(crate::starvation::shed_while_starved(
            service.host.calls().starvation(),
            shutdown.imap.clone(),
        ));
        let shared = (entrance, settings, service, budget);
        let imaps = self.imaps.map(|door| (door, true));
        for (door, starts_with_tls) in [(self.imap, false)].into_iter().chain(imaps) {
            let shared = shared.clone();
            tokio::spawn(door.serve(move |stream, peer| {
                let (entrance, settings, service, budget) = shared.clone();
                async move {
                    let admitted = entrance.admit(stream, peer, starts_with_tls).await;
                    if let Some((stream, client, login)) = admitted {
                        let service = service.under(login.master());
                        imap::serve(stream, client, settings, service, login, budget).await;
                    }
                }
            }));
        }
        Ok(overseer)
    }
}

/// The descriptors that a node needs beside those of IMAP and LMTP.
pub fn reserved_files(config: &Config) -> u64 {
    let layout = config.cluster.layout();
    let copies = (layout.database_ids()).filter(|&id| layout.copies(id).contains(&config.node));
    // Each log has a twin.
    let files = (copies.count() * (FileKind::ALL.len() + 1)) as u64;
    let kept = files
        + config.cluster.members.len() as u64 * FILES_PER_PEER
        + ADMIN_CONNECTIONS * FILES_PER_ADMIN_CONNECTION
        + SPARE_FILES;
    let kept = kept + (config.auth.sasl.as_ref()).map_or(0, |_| SASL_CONNECTIONS);
    let kept = kept + config.listen.sieve.map_or(0, |_| sieve::CONNECTIONS);
    let kept = kept + config.listen.lookups.map_or(0, |_| lookups::CONNECTIONS);
    let relay = config.delivery.relay.as_ref();
    kept + relay.map_or(0, |_| filter::Relay::MAX_CONNECTIONS as u64)
}

/// For IMAP and LMTP. Clients must never take the descriptors that disk and peers need.
fn connection_limits(config: &Config, open_files: Option<u64>) -> [u64; 2] {
    let wanted = [
        config.limits.imap_connections,
        config.limits.lmtp_connections,
    ];
    let kept = reserved_files(config);
    let (room, total) = (
        open_files.unwrap_or(u64::MAX).saturating_sub(kept),
        wanted.iter().sum(),
    );
    if room >= total {
        return wanted;
    }
    let [imap, lmtp] = wanted.map(|limit| (limit * room / total).max(1));
    tracing::warn!(
        open_files,
        imap,
        lmtp,
        "too few open files allowed; lowering connection limits"
    );
    [imap, lmtp]
}
