mod growth;
mod properties;
mod scenarios;
mod sites;
mod world;
