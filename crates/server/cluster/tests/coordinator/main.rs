//! The coordinator against real server processes. `contract` runs against both kinds.

mod built_in;
mod contract;
mod etcd;
mod proxy;
mod server;
mod support;
