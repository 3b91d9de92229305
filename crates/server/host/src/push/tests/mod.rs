pub(crate) mod hosts;
mod tables;
