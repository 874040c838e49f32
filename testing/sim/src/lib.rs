//! Sennit's real servers, stores and clients, on a seeded network, disk and clock.
//!
//! [`run_seed`] lets one seed choose a cluster, a workload and a mix of faults. It checks safety at
//! every step, then heals everything and demands that the cluster converges. The same seed always
//! does the same thing.
//!
//! A [`World`] can also be driven by a script. The same checks watch it, and panic with the story
//! of whatever they catch. A script also fails if one of its faults never fired.
//!
//! ```
//! use sennit_sim::{Shape, World};
//! use sennit_wire::{Lane, Origin, Response};
//!
//! let (east, mut world) = (Origin(0), World::new(Shape::plain(1), 7));
//! world.await_health();
//! let session = world.new_session(east);
//!
//! // The head commits an append, and dies before the client hears of it.
//! world.drop_messages(|it| matches!(it.response(), Some(Response::Receipt { .. })));
//! let append = world.append(session, &[0]);
//! world.run_until("the receipt to be lost", |world| world.filtered() > 0);
//! world.clear_filter();
//! world.crash(world.replicas(east, Lane(0))[0]);
//!
//! assert!(world.await_append(append).is_ok());
//! assert_eq!(world.replay(east, &[0]), [append]);
//! world.finish();
//! ```
//!
//! | Module | Its part |
//! |---|---|
//! | `world` | Machines, network and clients, and the ways to harm them |
//! | `check` | What must hold at every step, judged with a view of everything |
//! | `shape`, `limits`, `workload`, `surge`, `topics`, `faults` | What a seed chooses |
//! | `run`, `liveness` | One seed from start to finish |
//! | `policy` | A second world, in which retention changes at the worst moments |
//! | `refill` | A second world, whose buckets lose objects for good beside retention and trims |
//! | `restores` | A second world, whose state machines and group go through restores |
//! | `lifetimes` | A family of seeds: restores, new regions and retirements, against a model |
//! | `overrules` | A family of seeds: lanes with shards are overruled as they split, between restores and changes of regions |
//! | `damage` | A family of seeds: a different byte goes bad on each replica |
//! | `readers`, `turns` | A family of seeds: restless groups, state machines and readers in several regions |
//! | `campaign` | Many seeds on many cores |
//! | `traced` | The seeds that are known to be late, and why |

#[macro_use]
mod transcript;

mod burst;
mod campaign;
mod check;
mod contention;
mod crowd;
mod cuts;
mod damage;
mod faults;
mod heals;
mod lifetimes;
mod limits;
mod liveness;
mod overload;
mod overrules;
mod policy;
mod readers;
mod refill;
mod reshapes;
mod restores;
mod rng;
mod run;
mod shape;
mod topics;
mod traced;
mod trims;
mod turns;
mod workload;
mod world;

pub use campaign::{Campaign, run_seeds};
pub use faults::Recipe;
pub use limits::{CpuCost, Limits, Noise};
pub use restores::Restores;
pub use run::{Family, Outcome, Tally, run_seed};
pub use shape::Shape;
pub use traced::Verdict;
pub use transcript::{MARKS, Transcript};
pub use world::{
    AppendId, BucketFault, ClientId, Costs, Counter, Death, Envelope, Fate, Message, NetworkFaults, Notice,
    ObjectHarm, Output, Party, Process, ReaderId, Reading, Restored, SavedBookmark, Scope, SessionId,
    Shipment, World, WriterId,
};
