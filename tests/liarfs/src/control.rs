//! The control socket. Each line is a request, such as `{"heal": {"fault": "hang"}}`, and is
//! answered with `{"ledger": {fault: {file: count}}}` or `{"error": text}`.

use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::PathBuf;
use std::thread;

use serde::Deserialize;
use serde_json::{Value, json};

use crate::disk::Disk;
use crate::extents::{Extent, Extents};
use crate::file::Survivors;
use crate::gate::Gate;
use crate::rules::{Fault, Files, Rule};

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Request {
    Lie(Rule),
    /// Ends one fault, or all. The damage stays.
    Heal {
        fault: Option<Fault>,
    },
    Rot {
        files: Files,
        bits: u32,
    },
    LoseCache {
        files: Files,
        survivors: Survivors,
    },
    /// Holds until the next such request, or until the power goes.
    Extents {
        image: PathBuf,
        extents: Vec<Extent>,
    },
    /// Until `PowerOn` every request fails, and the backing folder may be changed.
    PowerOff {
        survivors: Survivors,
    },
    PowerOn {},
    Ledger {},
}

pub fn serve(listener: &UnixListener, gate: &Gate) {
    thread::scope(|scope| {
        for connection in listener.incoming().flatten() {
            scope.spawn(move || converse(&connection, gate));
        }
    });
}

fn converse(mut connection: &UnixStream, gate: &Gate) -> io::Result<()> {
    for line in BufReader::new(connection).lines() {
        let answer = serde_json::from_str(&line?)
            .map_err(io::Error::from)
            .and_then(|request| gate.control(|disk| carry_out(request, disk)))
            .unwrap_or_else(|error| json!({ "error": error.to_string() }));
        connection.write_all(format!("{answer}\n").as_bytes())?;
    }
    Ok(())
}

fn carry_out(request: Request, disk: &mut Disk) -> io::Result<Value> {
    match request {
        Request::Lie(rule) => disk.rules.add(rule),
        Request::Heal { fault } => {
            disk.rules.remove(fault);
            if !disk.rules.has(Fault::Reorder) {
                disk.land_late_writes(u64::MAX)?;
            }
        }
        Request::Rot { files, bits } => disk.rot(&files, bits)?,
        Request::LoseCache { files, survivors } => disk.lose_cache(&files, survivors)?,
        Request::Extents { image, extents } => disk.extents = Extents::new(image, extents),
        Request::PowerOff { survivors } => disk.power_off(survivors)?,
        Request::PowerOn {} => disk.powered = true,
        Request::Ledger {} => {}
    }
    Ok(json!({ "ledger": disk.ledger.counts() }))
}
