//! `candor init`.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use candor_cluster::LinkKey;
use candor_config::certificates;
use candor_config::{
    COPIES, Cluster, Config, CoordinatorChoice, Delivery, Etcd, EtcdPaths, FleetSettings, Keys,
    Limits, LinkKeys, Listen, Logins, Member, Proxies, Security, check_etcd_url, check_rack_name,
    check_site_name, first_racks, site_mistakes,
};
use candor_process::files;
use candor_process::say;
use candor_replica::{NodeId, RepairSettings};
use reqwest::Url;

const DEFAULT_PORT: u16 = 11000;
/// Where mail apps look for ManageSieve. Further nodes of the same host take the ports after it.
pub const SIEVE_PORT: u16 = 4190;
pub const OPERATOR_TOKEN_FILE: &str = "admin.token";
const LOG_MIB: u64 = 256;
const DATABASES_PER_HOST: usize = 4;
/// At 16 MB each, that is 200 GB.
const MAILBOXES_PER_DATABASE: u32 = 12_500;
const EXAMPLE: &str = "Example:\n  \
    candor init mail1 mail2 mail3 --lmtp-networks 10.0.1.0/24 \\\n    \
    --etcd https://etcd1:2379 --etcd-ca /etc/etcd/ca.pem";

#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Options {
    /// Three or more hosts. IMAP, LMTP, admin, peers and IMAPS get five ports, from PORT (11000) up.
    /// ManageSieve gets 4190.
    /// Give each a rack, or none: no two copies of a database share a rack. The same goes
    /// for sites: docs/operating/sites.md
    #[arg(required = true, value_name = "HOST[:PORT][=RACK][@SITE]")]
    #[arg(value_delimiter = ',', value_parser = parse_host)]
    hosts: Vec<Host>,
    /// The client URLs of etcd
    #[arg(long, required = true, value_name = "URL,..")]
    #[arg(value_delimiter = ',', value_parser = check_etcd_url)]
    etcd: Vec<String>,
    /// The site of each member of etcd. One may be a place without nodes
    #[arg(long, value_name = "SITE,..", value_delimiter = ',', value_parser = check_site_name)]
    etcd_sites: Vec<String>,
    #[command(flatten)]
    etcd_paths: EtcdPaths,
    /// Reach etcd on another host by http://
    // Needs no certificates for etcd. Off, since whoever can reach such an etcd can stop the mail and
    // give themselves an admin token. Turn it on only on a network that nobody else can reach. No
    // gain in speed was measured. See journal/who-may-speak-for-a-node.md.
    #[arg(long)]
    allow_cleartext_etcd: bool,
    /// How many databases to spread the accounts over. `candor database grow` adds more [default: 4 a host]
    #[arg(long)]
    databases: Option<u32>,
    /// How many mailboxes to expect. It chooses the number of databases
    #[arg(long, value_name = "N", conflicts_with = "databases")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=800_000_000))]
    mailboxes: Option<u32>,
    /// Node N keeps its mail in this folder's `nodeN`
    #[arg(long, value_name = "DIR", default_value = "/var/lib/candor")]
    data_dir: PathBuf,
    /// Let the nodes run on ZFS, NFS, FUSE or tmpfs, where lost writes may be found too late
    // Sets `Config::allow_unconfirmed_reads`, which says why it is off and when to use it.
    #[arg(long)]
    allow_unconfirmed_reads: bool,
    /// Where to write the CA, admin.token, and node1.toml with its folder node1-tls, and so on
    #[arg(long, value_name = "DIR", default_value = ".")]
    out: PathBuf,
    #[command(flatten)]
    security: Security,
    #[command(flatten)]
    fleet: FleetSettings,
    #[command(flatten)]
    archive: candor_config::ArchiveOptions,
    #[command(flatten)]
    cold: candor_config::ColdOptions,
    #[command(flatten)]
    restore: super::restore_plan::PlanOptions,
}

#[derive(Clone)]
pub struct Host {
    name: String,
    pub listen: Listen,
    rack: Option<String>,
    site: Option<String>,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let hosts: Vec<_> = (1..).map(NodeId).zip(&options.hosts).collect();
    if hosts.len() < COPIES {
        bail!("a cluster needs at least {COPIES} hosts, one for each copy of a database");
    }
    for (index, (_, host)) in hosts.iter().enumerate() {
        if hosts[..index].iter().any(|(_, other)| host.overlaps(other)) {
            bail!("{} is listed twice, with ports that overlap", host.name);
        }
    }
    let racks: Vec<_> = (options.hosts.iter().filter_map(|it| it.rack.as_ref())).collect();
    if ![0, hosts.len()].contains(&racks.len()) {
        bail!("give every host a rack, or none");
    }
    let members = Vec::from_iter(options.hosts.iter().map(Host::member));
    let members = Vec::from_iter(&members);
    if let Some(mistake) = site_mistakes(&members, &options.etcd_sites).pop() {
        bail!(mistake);
    }
    let etcd = Etcd {
        sites: options.etcd_sites,
        ..Etcd::new(options.etcd, &options.etcd_paths, &std::env::current_dir()?)?
    };
    if let Some(url) = etcd
        .remote_cleartext_url()
        .filter(|_| !options.allow_cleartext_etcd)
    {
        bail!(
            "{url} has no TLS, so anyone who can reach it controls the cluster. Use https:// with \
             --etcd-ca, or give --allow-cleartext-etcd if the network is private"
        );
    }
    let archive = options.archive.table()?;
    if archive.as_ref().is_some_and(|it| it.unencrypted) {
        bail!("--archive needs --archive-key. Put that file at the same path on every host");
    }
    let needed = options
        .mailboxes
        .unwrap_or(0)
        .div_ceil(MAILBOXES_PER_DATABASE);
    let databases =
        (options.databases).unwrap_or(needed.max((hosts.len() * DATABASES_PER_HOST) as u32));
    let mut cluster = Cluster {
        keys: Keys::generate(),
        token_hashes: Default::default(),
        link_keys: Default::default(),
        databases,
        log_mib: LOG_MIB,
        first_racks: first_racks(&members),
        fleet: options.fleet,
        added: Default::default(),
        coordinator: CoordinatorChoice::Etcd(etcd),
        members: (hosts.iter().map(|(id, host)| (*id, host.member()))).collect(),
    };
    let key_file = options.archive.archive_key.as_deref();
    let (plan, former) = (options.restore.plan(key_file, &mut cluster).await?).unzip();
    let cold = options.cold.table(archive.as_ref(), former.flatten())?;
    cluster.layout().validate()?;

    let file_of = |node: NodeId| options.out.join(format!("node{node}.toml"));
    let ca = certificates::authority_files(&options.out);
    let files = hosts.iter().map(|(id, _)| file_of(*id));
    let token = options.out.join(OPERATOR_TOKEN_FILE);
    let mut files = files.chain([ca.key.clone(), ca.certificate.clone(), token.clone()]);
    if let Some(file) = files.find(|file| file.exists()) {
        let file = file.display();
        bail!("{file} exists, and may hold a cluster's only keys; nothing was written");
    }
    std::fs::create_dir_all(&options.out)
        .with_context(|| format!("cannot create {}", options.out.display()))?;
    certificates::create_authority(&ca)?;
    files::create_private(&token, &format!("{}\n", cluster.keys.admin_token))
        .with_context(|| format!("cannot write {}", token.display()))?;
    let link_keys = (hosts.iter().map(|(id, _)| (*id, LinkKey::generate()))).collect();
    for (node, host) in hosts {
        let folder = format!("node{node}-tls");
        let earlier = options.hosts[..node.0 as usize - 1].iter();
        let sieve_port = SIEVE_PORT + earlier.filter(|it| it.name == host.name).count() as u16;
        let layout = cluster.layout();
        let copies = (layout.database_ids()).filter(|&id| layout.copies(id).contains(&node));
        let config = Config {
            node,
            data_dir: options.data_dir.join(format!("node{node}")),
            cache_mib: candor_config::cache_mib_for(copies.count() as u64),
            faulty_disks: false,
            return_space: false,
            allow_unconfirmed_reads: options.allow_unconfirmed_reads,
            listen: Listen {
                sieve: Some(SocketAddr::new(host.listen.imap.ip(), sieve_port)),
                ..host.listen
            },
            tls: certificates::tls_files(Path::new(&folder)),
            security: options.security.clone(),
            limits: Limits::default(),
            logins: Logins::default(),
            auth: Default::default(),
            delivery: Delivery::default(),
            proxies: Proxies::default(),
            events: Default::default(),
            repair: RepairSettings::default(),
            archive: archive.clone(),
            cold: cold.clone(),
            cluster: Cluster {
                link_keys: LinkKeys::given_to(node, &link_keys),
                ..cluster.as_given_to(node)
            },
        };
        certificates::equip(&config, &ca, &options.out.join(&folder), &[])?;
        let file = file_of(node);
        files::create_private(&file, &config.to_toml())
            .with_context(|| format!("cannot write {}", file.display()))?;
        say(format_args!(
            "wrote {} and {folder} for {}",
            file.display(),
            host.name
        ));
    }
    say(format_args!(
        "\nCopy each file and its folder to its host, keeping them private, and run there:\n    \
         candor node --config FILE\n\
         Then, anywhere:\n    \
         candor status --config FILE\n    \
         candor user add you@example.org --config FILE\n\
         Keep a copy of one file: Candor opens no stored mail without its storage_secret.\n\
         That secret encrypts nothing. Put the data folders on dm-crypt: docs/operating/tls.md.\n\
         LMTP takes mail only from lmtp_networks, in each file.\n\
         Keep {} off the nodes: only `candor certify` and `candor node add` need it.\n\
         So too {}, for `candor node add` and your scripts: a node's own token ends with its removal.\n\
         Mail apps will not trust mail.pem until you replace it, and mail.key, with your own.",
        ca.key.display(),
        token.display()
    ));
    say(format_args!(
        "\nThe cluster starts with {}, which suit up to {} mailboxes of 16 MB.\n\
         --mailboxes chooses another size, and `candor database grow` adds databases later.",
        super::words::count(cluster.databases.into(), "database"),
        u64::from(cluster.databases) * u64::from(MAILBOXES_PER_DATABASE)
    ));
    super::sites::promise(&cluster).into_iter().for_each(say);
    match archive {
        Some(_) => {
            say("Nothing is archived until you run:\n    candor archive begin --config FILE")
        }
        None => say(
            "There is no archive. Mail that is deleted by mistake, or whose three copies are all \
                     lost,\ncannot be brought back. To add one, see --archive and docs/operating/archive.md.",
        ),
    }
    plan.map_or(Ok(()), |it| super::restore_plan::save(&it, &options.out))
}

impl Host {
    pub fn member(&self) -> Member {
        Member {
            rack: self.rack.clone(),
            site: self.site.clone(),
            peer: format!("{}:{}", self.name, self.listen.peer.port()),
            admin: format!("{}:{}", self.name, self.listen.admin.port()),
        }
    }

    fn overlaps(&self, other: &Self) -> bool {
        let distance = self.listen.imap.port().abs_diff(other.listen.imap.port());
        self.name == other.name && distance <= Listen::PORTS
    }
}

pub fn parse_host(text: &str) -> Result<Host, String> {
    let (text, site) = match text.split_once('@') {
        Some((text, site)) => (text, Some(check_site_name(site)?)),
        None => (text, None),
    };
    let (text, rack) = match text.split_once('=') {
        Some((text, rack)) => (text, Some(check_rack_name(rack)?)),
        None => (text, None),
    };
    let parse = || {
        let url = Url::parse(&format!("candor://{text}")).ok()?;
        let name = url.host_str().filter(|_| url.path().is_empty())?;
        // What a name resolves to here says little about the host's own interfaces.
        let ip: Option<IpAddr> = name.trim_matches(['[', ']']).parse().ok();
        let port = url.port().unwrap_or(DEFAULT_PORT);
        let ip = ip.unwrap_or(Ipv4Addr::UNSPECIFIED.into());
        Some(Host {
            name: name.to_owned(),
            rack,
            site,
            listen: Listen {
                imaps: Some(SocketAddr::new(ip, port.checked_add(Listen::PORTS)?)),
                ..Listen::from_port(ip, port)?
            },
        })
    };
    parse()
        .ok_or("expected a name or an IP address, and perhaps a port: mail1, 10.0.0.1:11000".into())
}
