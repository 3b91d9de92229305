//! The structure of a message, found once as it streams in.
