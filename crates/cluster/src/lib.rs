//! Links between nodes, and the coordinator.
