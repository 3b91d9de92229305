//! B+trees, free space and large values on checked pages.
