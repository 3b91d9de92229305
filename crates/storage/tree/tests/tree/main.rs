mod btree;
mod garbage;
mod memory;
mod ownership;
mod space;
mod value;
