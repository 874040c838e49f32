//! Real nodes, on real sockets and files, inside the test's process.

mod appends;
mod client_panics;
mod cluster_edits;
mod config;
mod detours;
mod discovery;
mod door;
mod fairness;
mod fixture;
mod groups;
mod http;
mod http_fields;
mod http_keys;
mod http_streams;
mod links;
mod moved_nodes;
mod offsets;
mod pages;
mod quotas;
mod raw;
mod rejections;
mod relay;
mod security;
mod settings;
mod twins;
mod widening;
