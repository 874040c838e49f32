//! Real nodes, on real sockets and files, inside the test's process.

mod config;
mod discovery;
mod door;
mod fixture;
mod http;
mod links;
mod raw;
mod relay;
mod security;
