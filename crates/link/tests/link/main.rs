//! Links joined by a network that the test controls, datagram by datagram.

mod addresses;
mod crowds;
mod earlier_releases;
mod envelopes;
mod finding;
mod key_files;
mod net;
mod paths;
mod runs;
mod secrecy;
mod trust;
