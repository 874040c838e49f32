//! Real node processes under load, while things go wrong. All that the clients send and get is
//! recorded, and judged by `sennit-checker`.
//!
//! A test that fails leaves its nodes' logs and its history behind, and says where.

mod alerts;
mod atomics;
mod bad_input;
mod buckets;
mod command_line;
mod damage;
mod dev;
mod disks;
mod erase;
mod failover;
mod files;
mod groups;
mod growth;
mod handover;
mod ledger;
mod ledger_program;
mod offsets;
mod operations;
mod regions;
mod retention;
mod rig;
mod sdk;
mod settings;
mod topics;
mod trim;
mod urls;
mod windows_files;
