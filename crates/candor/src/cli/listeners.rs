//! Where an added node listens: for everything that the node of `--config` listens for.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, bail};
use candor_config::{Config, Listen, Member};

use super::init::{Host, SIEVE_PORT};

/// Changes `config`, a copy of the model's, to the IP addresses of `host`. It is never opened
/// to a network to which the model is closed, unless the operator has named an address there.
pub fn move_addresses(
    host: &Host,
    given: Option<IpAddr>,
    config: &mut Config,
) -> anyhow::Result<()> {
    let named = given.or(Some(host.listen.imap.ip()).filter(|it| !it.is_unspecified()));
    let name = host_of(&host.member()).to_owned();
    let is_models_host =
        name == "localhost" || name == host_of(&config.cluster.members[&config.node]);
    let is_on_loopback = config.listen.peer.ip().is_loopback();
    let listen = &mut config.listen;
    let always = [
        &mut listen.imap,
        &mut listen.lmtp,
        &mut listen.admin,
        &mut listen.peer,
    ];
    let optional = [
        &mut listen.imaps,
        &mut listen.sieve,
        &mut listen.pop3,
        &mut listen.pop3s,
        &mut listen.lookups,
    ];
    // It serves the mail server on its own host, or any network.
    let sasl = (config.auth.sasl.as_mut().map(|it| &mut it.listen))
        .filter(|it| !it.ip().is_loopback() && !it.ip().is_unspecified());
    for address in always
        .into_iter()
        .chain(optional.into_iter().flatten())
        .chain(sasl)
    {
        match named {
            _ if address.ip().is_loopback() && !is_on_loopback => {}
            Some(ip) => address.set_ip(ip),
            None if address.ip().is_unspecified() || is_models_host => {}
            None => bail!(
                "the node of --config listens only at {address}, and the name {name} does not tell which \
                 address the new node has there. Give that with --listen, or --listen 0.0.0.0 for all. \
                 Nothing was changed"
            ),
        }
    }
    Ok(())
}

/// For the operator.
pub fn describe(listen: &Listen) -> String {
    let all = [
        ("IMAP", Some(listen.imap)),
        ("IMAPS", listen.imaps),
        ("POP3", listen.pop3),
        ("POP3S", listen.pop3s),
        ("ManageSieve", listen.sieve),
        ("LMTP", Some(listen.lmtp)),
        ("lookups", listen.lookups),
        ("admin", Some(listen.admin)),
        ("peers", Some(listen.peer)),
    ];
    let present = all
        .iter()
        .filter_map(|&(name, it)| Some(format!("{name} {}", it?)));
    Vec::from_iter(present).join(", ")
}

/// Changes `config`, a copy of the model's, to the ports of `host`. Where a host has several nodes,
/// they cannot all have a well-known port, so this one takes the ports after its IMAPS.
pub fn move_ports(host: &Host, config: &mut Config, shares_host: bool) -> anyhow::Result<()> {
    let model = config.listen;
    let own_port = |offset| {
        let port = host.listen.imap.port().checked_add(offset);
        port.context("the node's ports must lie below 65536")
    };
    let members = &config.cluster.members;
    let mut earlier = members.range(..config.node).map(|(_, it)| host_of(it));
    let is_first_on_its_host = earlier.all(|it| it != host_of(&members[&config.node]));
    let sieve_port = match model.sieve {
        Some(_) if shares_host => Some(own_port(Listen::ADDED_SIEVE_OFFSET)?),
        Some(sieve) if is_first_on_its_host => Some(sieve.port()),
        Some(_) => Some(SIEVE_PORT),
        None => None,
    };
    let pop3_offset = Listen::added_pop3_offset(model.imaps.or(model.pop3s).is_some());
    let at_port = |address: SocketAddr, port| SocketAddr::new(address.ip(), port);
    let moved = |address: Option<SocketAddr>, offset| match address {
        Some(it) if shares_host => anyhow::Ok(Some(at_port(it, own_port(offset)?))),
        unchanged => Ok(unchanged),
    };
    config.listen = Listen {
        imap: at_port(model.imap, host.listen.imap.port()),
        lmtp: at_port(model.lmtp, host.listen.lmtp.port()),
        admin: at_port(model.admin, host.listen.admin.port()),
        peer: at_port(model.peer, host.listen.peer.port()),
        pop3: moved(model.pop3, pop3_offset)?,
        pop3s: moved(model.pop3s, pop3_offset + 1)?,
        lookups: moved(model.lookups, Listen::ADDED_LOOKUPS_OFFSET)?,
        imaps: (model.imaps.zip(host.listen.imaps)).map(|(it, own)| at_port(it, own.port())),
        sieve: (model.sieve.zip(sieve_port)).map(|(it, port)| at_port(it, port)),
    };
    if let Some(sasl) = config.auth.sasl.as_mut().filter(|_| shares_host) {
        (sasl.listen).set_port(own_port(Listen::ADDED_SIEVE_OFFSET + 1)?);
    }
    Ok(())
}

pub fn host_of(member: &Member) -> &str {
    let (host, _) = (member.peer.rsplit_once(':')).expect("it was checked for a port");
    host
}
