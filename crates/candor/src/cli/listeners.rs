//! Where an added node listens: for everything that the node of `--config` listens for.

use std::net::SocketAddr;

use anyhow::Context;
use candor_config::{Config, Listen, Member};

use super::init::{Host, SIEVE_PORT};

/// Changes `config`, a copy of the model's, to listen on `host`. Where a host has several nodes,
/// they cannot all have a well-known port, so this one takes the ports after its IMAPS.
pub fn move_to(host: &Host, config: &mut Config, shares_host: bool) -> anyhow::Result<()> {
    let (model, ip) = (config.listen, host.listen.imap.ip());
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
    let moved = |address: Option<SocketAddr>, offset| {
        let port = address.map(|it| {
            if shares_host {
                own_port(offset)
            } else {
                Ok(it.port())
            }
        });
        anyhow::Ok(port.transpose()?.map(|port| SocketAddr::new(ip, port)))
    };
    config.listen = Listen {
        pop3: moved(model.pop3, pop3_offset)?,
        pop3s: moved(model.pop3s, pop3_offset + 1)?,
        lookups: moved(model.lookups, Listen::ADDED_LOOKUPS_OFFSET)?,
        imaps: model.imaps.and(host.listen.imaps),
        sieve: sieve_port.map(|port| SocketAddr::new(ip, port)),
        ..host.listen
    };
    if let Some(sasl) = &mut config.auth.sasl {
        if !sasl.listen.ip().is_loopback() && !sasl.listen.ip().is_unspecified() {
            sasl.listen.set_ip(ip);
        }
        if shares_host {
            sasl.listen
                .set_port(own_port(Listen::ADDED_SIEVE_OFFSET + 1)?);
        }
    }
    Ok(())
}

pub fn host_of(member: &Member) -> &str {
    let (host, _) = (member.peer.rsplit_once(':')).expect("it was checked for a port");
    host
}
