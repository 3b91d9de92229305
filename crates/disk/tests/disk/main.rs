mod exactness;
mod faults;
mod honest;
mod support;
mod threads;
