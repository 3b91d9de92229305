mod growth;
mod properties;
mod scenarios;
mod world;
