pub mod files;
pub mod pages;
pub mod sealed;
pub mod sessions;
pub mod tampered;
pub mod things;
pub mod trio;
