//! The kernel, the memory and this process's limits.

use bytesize::ByteSize;
use candor_ring::Ring;

use super::Verdict;

pub fn kernel() -> Verdict {
    match Ring::<()>::new() {
        Ok(_) => Verdict::Fine("io_uring works".into()),
        Err(error) => Verdict::Warning(format!(
            "io_uring does not work ({error}), so disk I/O takes more CPU. It needs Linux 6.1, and \
             containers often forbid it"
        )),
    }
}

pub fn memory(cache_bytes: u64) -> Verdict {
    let system = rustix::system::sysinfo();
    let total = ByteSize(system.totalram * u64::from(system.mem_unit));
    let cache = ByteSize(cache_bytes);
    match cache < total {
        true => Verdict::Fine(format!("the cache takes {cache} of {total}")),
        false => Verdict::Failed(format!(
            "the cache would take {cache}, and the host has {total}. Lower cache_mib"
        )),
    }
}

pub fn open_files(needed: u64) -> Verdict {
    match candor_process::raise_open_file_limit() {
        Some(limit) if limit < needed => Verdict::Warning(format!(
            "this process may open {limit}, and all connections need {needed}. The package's unit \
             allows enough. Otherwise raise the hard limit"
        )),
        _ => Verdict::Fine(format!("the {needed} that the node needs are allowed")),
    }
}
