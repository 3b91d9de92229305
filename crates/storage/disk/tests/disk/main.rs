mod exactness;
mod faults;
mod honest;
mod shortcuts;
mod sparse;
mod support;
mod threads;
mod twin;
