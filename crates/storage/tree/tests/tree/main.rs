mod btree;
mod erasing;
mod garbage;
mod memory;
mod ownership;
mod space;
mod value;
