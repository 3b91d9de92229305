mod hosts;
mod tables;
