//! Git smart HTTP and the JSON API.
