mod exactness;
mod faults;
mod honest;
mod shortcuts;
mod support;
mod threads;
