mod fleet;
mod fleet_cases;
mod processor;
mod small_cluster;
