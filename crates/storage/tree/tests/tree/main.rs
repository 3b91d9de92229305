mod btree;
mod erasing;
mod garbage;
mod head;
mod memory;
mod ownership;
mod space;
mod value;
