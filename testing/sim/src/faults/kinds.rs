//! What can go wrong, and which of it a seed chooses.

use fastrand::Rng;

use crate::rng::RngExt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Crash,
    SilentCrash,
    PowerLoss,
    /// Power is lost in the whole region.
    Blackout,
    DeathInJob,
    DeathWhileStarting,
    Pause,
    Leave,

    BitFlip,
    FailedSync,
    FullDisk,
    SlowDisk,
    Wipe,
    Rollback,
    /// As many of the region's disks as the model allows are wiped or rolled back at once.
    Massacre,

    /// Messages inside a region are lost, repeated, delayed and reordered.
    LocalStorm,
    RemoteStorm,
    /// Between two nodes, one way or both.
    LinkCut,
    /// Some of a node's connections are held up, and then deliver all that they held.
    Stall,
    /// Between some of a region's nodes and the rest, one way or both.
    Partition,
    /// A head is cut off with a client, and perhaps a follower.
    Secession,
    /// All of a lane's members leave, and do not hear that it has moved.
    Exodus,
    ClientCut,
    ConnectionReset,
    /// Between two regions or around one, one way or both.
    Split,
    /// Only some of the links between two regions.
    PartialSplit,

    WallClockJump,
    ClockLeap,

    ClientKilled,
    ClientFrozen,
    /// It comes back as a zombie.
    ClientPaused,

    Drain,
    /// Other regions and clients are not told of it.
    NodeAdded,
    /// The operator then forgets it.
    NodeDestroyed,
    /// The operator then retires it, and someone may make it anew under the same name.
    RegionDestroyed,

    // Only seeds whose lanes [roam](super::roaming) have these.
    /// All of a lane's members are drained.
    Evacuation,
    /// Every sync of one node is slow, for long enough that it is set aside.
    SickDisk,
    SickLink,
}

use Fault::*;

const STOPS: &[Fault] =
    &[Crash, SilentCrash, PowerLoss, Blackout, DeathInJob, DeathWhileStarting, Pause, Leave];
const DISKS: &[Fault] = &[BitFlip, FailedSync, FullDisk, SlowDisk, Wipe, Rollback, Massacre];
const LINKS: &[Fault] = &[
    LocalStorm,
    RemoteStorm,
    LinkCut,
    Stall,
    Partition,
    Secession,
    Exodus,
    ClientCut,
    ConnectionReset,
    Split,
    PartialSplit,
];
const OTHERS: &[Fault] = &[
    WallClockJump,
    ClockLeap,
    ClientKilled,
    ClientFrozen,
    ClientPaused,
    Drain,
    NodeAdded,
    NodeDestroyed,
    RegionDestroyed,
];

impl Fault {
    pub fn all() -> impl Iterator<Item = Self> {
        [STOPS, DISKS, LINKS, OTHERS].into_iter().flatten().copied()
    }

    pub fn random_mix(random: &mut Rng) -> Vec<Self> {
        let rarity = random.pick(&[1, 3, 6, 12]);
        let mut mix: Vec<_> = Self::all().filter(|_| random.one_in(rarity)).collect();
        let family = random.pick(&[STOPS, STOPS, DISKS, LINKS]);
        mix.push(random.pick(family));
        // Only these leave a deposed head running, or a message from the past on its way.
        if random.bool() {
            mix.extend([
                random.pick(&[Partition, Stall, Pause, Secession, Exodus]),
                random.pick(&[Partition, Stall, LocalStorm]),
            ]);
        }
        mix
    }

    /// Only faults under which the timed promises hold.
    pub fn gentle_mix(random: &mut Rng) -> Vec<Self> {
        let mut mix: Vec<_> = Self::all().filter(|fault| fault.is_gentle() && random.bool()).collect();
        mix.push(Split);
        mix
    }

    /// Whether it leaves its region bound by the timed promises.
    pub fn is_gentle(self) -> bool {
        matches!(self, Split | PartialSplit | WallClockJump | ClientKilled | ClientFrozen | ClientPaused)
    }

    pub fn needs_backups(self) -> bool {
        matches!(self, Rollback | Massacre)
    }
}
