//! Who has claimed each named writer's name, in any region and through restores (D8). [`crate::region::epoch`] logs the claims.

use bytes::Bytes;
use sennit_wire::{Origin, Principal, ShardRanges, Wire};

use super::catalogue::bit;
use super::paged_map::{MAX_OPEN_WEIGHT, PagedMap, Row};

#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct NameOwners {
    /// By the name's hash.
    names: PagedMap<u64, Vec<LoggedClaim>>,
    /// The cluster was restored from a backup that lists no owners, or the lane was overruled. So any name may have been used.
    /// A region that joins inherits this.
    pub is_incomplete: bool,
    /// How many regions the cluster had when this one last logged all of the above.
    #[wire(since = 7)]
    pub logged_for: u8,
}

/// An entry of the catalogue that is about names.
#[derive(Debug)]
pub(crate) enum NameEntry {
    Claim(NameClaim),
    /// Its region's owners [are incomplete](NameOwners::is_incomplete).
    Incomplete,
}

impl NameEntry {
    /// A topic's definition begins with its length, which is never zero.
    const PREFIX: &[u8] = &[0];

    /// None for a topic's definition.
    pub fn parse(entry: &[u8]) -> Option<Self> {
        Some(match entry.strip_prefix(Self::PREFIX)? {
            [] => Self::Incomplete,
            claim => {
                Self::Claim(Wire::from_bytes(claim.to_vec().into()).expect("only valid claims are logged"))
            }
        })
    }

    pub fn to_entry(&self) -> Bytes {
        match self {
            Self::Claim(claim) => [Self::PREFIX, &claim.to_bytes()].concat().into(),
            Self::Incomplete => Self::PREFIX.into(),
        }
    }
}

/// One token's claim to a name, in one region.
#[derive(Clone, Debug, Wire)]
pub(crate) struct NameClaim {
    pub name: u64,
    pub origin: Origin,
    pub principal: Principal,
    /// Has every shard that the token may append to. Tokens that share no shard have names of their own.
    pub reach: ShardRanges,
    /// Zero for a first use. A takeover's is above all that its region knew of.
    pub rank: u64,
    /// How far a takeover said that earlier owners had got.
    pub committed_through: u64,
    /// How many regions there were. A later one cannot have used the name first.
    pub regions: u8,
    /// As in [`Ownership::Own`](sennit_wire::Ownership::Own).
    pub overrules: u64,
    /// It is from before a restore, which forgot its numbers, or an overrule, which may have lost a later claim.
    pub is_restored: bool,
}

#[derive(Clone, Debug, Wire)]
pub(crate) struct LoggedClaim {
    pub claim: NameClaim,
    /// One bit for each origin that has logged it.
    pub logged_by: u16,
}

impl Row for Vec<LoggedClaim> {
    fn weight(&self) -> usize {
        self.len()
    }
}

impl NameClaim {
    pub fn has_claimant_of(&self, other: &Self) -> bool {
        (self.origin, self.principal) == (other.origin, other.principal)
    }
}

impl NameOwners {
    /// Whether it has nothing to tell another region.
    pub fn is_blank(&self) -> bool {
        self.names.len() == 0 && !self.is_incomplete
    }

    /// The entries of the catalogue that tell another region all of it.
    pub fn entries(&self) -> Vec<Bytes> {
        let mut names = Vec::from_iter(self.names.survey(|_| (), |_| ()).into_iter().map(|(name, ..)| name));
        names.sort_unstable();
        let claims = names.iter().filter_map(|name| self.names.get(name)).flat_map(|all| all.to_vec());
        let entries = claims.map(|it| NameEntry::Claim(it.claim));
        entries.chain(self.is_incomplete.then_some(NameEntry::Incomplete)).map(|it| it.to_entry()).collect()
    }

    /// The claims that compete with this one, its claimant's own among them.
    pub fn competing_with(&self, claim: &NameClaim) -> Vec<LoggedClaim> {
        let competes =
            |it: &&LoggedClaim| it.claim.has_claimant_of(claim) || it.claim.reach.overlaps(&claim.reach);
        self.names
            .get(&claim.name)
            .map_or_else(Vec::new, |all| all.iter().filter(competes).cloned().collect())
    }

    /// `origin` has logged the claim. Only a claimant's highest is kept, so the order does not matter.
    pub fn record(&mut self, origin: Origin, claim: NameClaim) {
        self.names.update(claim.name, Some(Vec::new()), |all| {
            all.retain(|it| !it.claim.has_claimant_of(&claim) || it.claim.rank >= claim.rank);
            match all.iter_mut().find(|it| it.claim.has_claimant_of(&claim)) {
                Some(known) if known.claim.rank == claim.rank => known.logged_by |= bit(origin),
                Some(_) => {}
                None => all.push(LoggedClaim { claim, logged_by: bit(origin) }),
            }
        });
        self.names.close_beyond(MAX_OPEN_WEIGHT);
    }

    /// What a restored cluster begins with, given what its backup has.
    pub fn restored(backup: Option<&Self>) -> Self {
        let mut owners = backup.cloned().unwrap_or(Self { is_incomplete: true, ..Self::default() });
        let names = owners.names.survey(|_| (), |_| ()).into_iter().map(|(name, ..)| (name, ())).collect();
        owners.names.edit_many(names, |all, ()| {
            all.iter_mut().for_each(|it| it.claim.is_restored = true);
            true
        });
        Self { logged_for: 0, ..owners }
    }
}
