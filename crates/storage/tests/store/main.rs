//! The store's behaviour, through its public interface.

mod attachments;
mod bundles;
mod commits;
mod compaction;
mod compressed;
mod damage;
mod folder;
mod full_disk;
mod hostile;
mod in_place;
mod model;
mod purge;
mod reading;
mod real_faults;
mod release;
mod retention;
mod rig;
mod state_files;
