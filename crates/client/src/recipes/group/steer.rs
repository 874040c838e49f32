//! What an operator does to a group: moving it, resetting it, passing an entry, and deleting it.

use std::future::poll_fn;
use std::time::{Duration, SystemTime};

use sennit_wire::{GroupLife, Origin, Stamp, Wire};

use super::Loaded;
use crate::machine::{
    Claim, GroupRecord, GroupState, HearFromRegions, Home, LEASE_WAIT, MAX_SKIPS, SESSION_TIMEOUT, Sleep,
    Tolerance, key_shards,
};
use crate::{Client, GroupError, GroupOrder, MemberId, ReadError, Start, Topic, Until};

/// A start may be this far ahead of the client's clock, as another machine's "now" may be.
const MAX_WAIT_FOR_START: Duration = Duration::from_secs(5);

/// An operator's plan is tried this often if members' plans keep coming first.
const MAX_ATTEMPTS: usize = 16;

/// A deletion looks this often in a session's timeout for a sign of life.
const LOOKS_FOR_MEMBERS: u32 = 4;

/// The log has room for more, in case several operators skip entries at once.
const MAX_PENDING_SKIPS: usize = 1000;
const _: () = assert!(MAX_PENDING_SKIPS < MAX_SKIPS);

/// Where [`Client::move_group`] moves a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GroupMove {
    /// To the client's region, once the last commits have come from the old one. Nothing is done twice.
    Here,
    /// To the client's region at once. Entries whose commits have yet to arrive are done again.
    HereByForce,
    /// Each region that has members processes every entry, apart from the others.
    EveryRegion,
}

impl Client {
    /// Moves all of a group's places, back or forward, to where a read from `to` would start. Live members go on from
    /// there, and their uncommitted work ends with [`GroupError::Replaced`]. Entries that were to be skipped no longer are.
    ///
    /// It must be done in the group's home region. The token must grant what a member's does.
    pub async fn reset_group(&self, name: &str, to: Start) -> Result<(), GroupError> {
        let mut loaded = self.load_group(name, Tolerance::Expiry).await?;
        let before = loaded.state(name)?.clone();
        let topics = self.topics_of(&before).await?;
        let to = loaded.settle_start(to, &topics).await?;
        let mut reader = self.session().read(&topics, to, Until::End).await?;
        poll_fn(|context| reader.poll_output(context)).await;
        let start = reader.bookmark();
        reader.next().await.transpose().map_err(GroupError::Read)?;
        for _ in 0..MAX_ATTEMPTS {
            loaded.read_to_new_mark().await?;
            let state = loaded.state(name)?;
            if state.topics != before.topics {
                return Err(GroupError::Deleted);
            } else if let Some(home) = state.terms.claim.other_home(self.origin()) {
                return Err(GroupError::NotHome { region: self.region_name(home) });
            }
            // G7. Like a commit, it must not follow another region's takeover.
            let (record, conditions) = loaded.log.reset(state, &start).into_append(None)?;
            let conditions = conditions.leased();
            match loaded.session.append_if([loaded.shard], record.to_bytes(), &conditions).await {
                Err(error) if error.conflict().is_some() => continue,
                outcome => outcome.map(drop)?,
            }
            let life = GroupLife { generation: loaded.log.generation + 1, has_begun: true };
            // The reset is done, and must not seem to have failed. The next member to join records it too.
            self.record_life(&loaded.topic, life).await.ok();
            return Ok(());
        }
        Err(GroupError::TimedOut)
    }

    /// Has a group pass over one entry, wherever that is in its backlog. A member that holds the entry already is not given
    /// it again. Returns false if the group has committed the entry. The token must grant what a member's does.
    pub async fn skip_entry(&self, name: &str, stamp: Stamp) -> Result<bool, GroupError> {
        let loaded = self.load_group(name, Tolerance::Nothing).await?;
        let (state, session) = (loaded.state(name)?, &loaded.session);
        let mut reader =
            match session.read(&self.topics_of(state).await?, Start::Stamp(stamp), Until::End).await {
                Err(ReadError::UnknownStamp(_)) => return Err(GroupError::NoSuchEntry(stamp)),
                opened => opened?,
            };
        // Concurrent entries of other regions may come first.
        let entry = loop {
            match reader.next().await.transpose()? {
                Some(entry) if entry.stamp == stamp => break entry,
                Some(entry) if entry.origin() != stamp.origin() => {}
                _ => return Err(GroupError::NoSuchEntry(stamp)),
            }
        };
        let key_shards = key_shards(&entry, &self.topics_of(state).await?);
        let mut rows = self.origins().map(|region| state.progress.row_of(region));
        let Some(home) = rows.find_map(|row| row.unread_home(&entry, &key_shards)) else { return Ok(false) };
        if state.pending_skips().len() >= MAX_PENDING_SKIPS {
            return Err(GroupError::TooManySkips);
        }
        session
            .append(loaded.shard, GroupRecord::Skip(loaded.log.generation, stamp, home).to_bytes())
            .await?;
        Ok(true)
    }

    /// Forgets a group's topics and places, here at once and in the other regions as they hear of it. The next member
    /// to join creates it anew, from its own `start`.
    ///
    /// It fails with [`GroupError::Active`] if a member is alive, and takes three seconds to tell that one has died. It fails with
    /// [`GroupError::Elsewhere`] if a region that the group works in is out of reach. A member that stands by, or that it cannot
    /// know of, ends with [`GroupError::Deleted`]. The token must grant reading and appending to `_group.NAME`.
    ///
    /// If some of the group's records are lost, it may fail with [`GroupError::DamagedIn`], which names the region to do it in.
    pub async fn delete_group(&self, name: &str) -> Result<(), GroupError> {
        let loaded = self.load_group(name, Tolerance::Nothing).await;
        let is_damaged = matches!(loaded, Err(GroupError::Read(ReadError::Damaged { .. })));
        let (mut loaded, has_expired) = match loaded {
            Err(GroupError::Expired | GroupError::Read(ReadError::Damaged { .. })) => {
                (self.load_group(name, Tolerance::Loss).await?, true)
            }
            loaded => (loaded?, false),
        };
        let deleted_in = |generation| GroupLife { generation, has_begun: false };
        if loaded.log.state.is_none() && !has_expired {
            // An earlier deletion may have been cut short.
            self.record_life(&loaded.topic, deleted_in(loaded.log.generation)).await?;
            return Err(GroupError::Unknown(name.into()));
        } else if loaded.has_live_member().await? {
            return Err(GroupError::Active);
        }
        let (record, conditions) = loaded.log.deletion();
        match loaded.session.append_if([loaded.shard], record.to_bytes(), &conditions).await {
            Err(error) if error.conflict().is_some() => return Err(GroupError::Active),
            outcome => outcome.map(drop)?,
        }
        self.record_life(&loaded.topic, deleted_in(loaded.log.generation + 1)).await?;
        if !is_damaged {
            return Ok(());
        }
        // Another region's lost records may have come after the deletion.
        match self.load_group(name, Tolerance::Nothing).await {
            Err(GroupError::Read(ReadError::Damaged { region, .. })) => Err(GroupError::DamagedIn { region }),
            loaded => loaded.map(drop),
        }
    }

    /// Makes the client's region the group's home, or lets it run in every region. Members elsewhere stand by as soon as
    /// they hear, and do not take the group back before the new home has had a member.
    ///
    /// [`GroupMove::Here`] fails with [`GroupError::Elsewhere`] if the old home is out of reach. The token must grant
    /// what a member's does.
    pub async fn move_group(&self, name: &str, to: GroupMove) -> Result<(), GroupError> {
        let here = self.origin();
        let home = if to == GroupMove::EveryRegion { Home::EveryRegion } else { Home::Region(here) };
        let (mut loaded, mut heard) = (self.load_group(name, Tolerance::Nothing).await?, None);
        for attempt in 0..MAX_ATTEMPTS {
            if attempt > 0 {
                loaded.read_to_new_mark().await?;
            }
            let state = loaded.log.state.clone().ok_or_else(|| GroupError::Unknown(name.into()))?;
            let claim = state.terms.claim.awaiting_all();
            let next = if claim.home == home && !claim.is_requested() {
                return Ok(());
            } else if to != GroupMove::Here {
                claim.forced(home)
            } else if claim.home != home {
                self.check_homes_agree(&state).await?;
                // A request that could not be settled would stop the old home when the link heals.
                loaded.hear_from(&claim.request(here).awaited(), Duration::ZERO).await?;
                claim.request(here)
            } else if heard == Some(claim) {
                claim.reserved()
            } else {
                loaded.hear_from(&claim.awaited(), LEASE_WAIT).await?;
                loaded.hear_from(&claim.awaited(), Duration::ZERO).await?;
                heard = Some(claim);
                continue;
            };
            loaded.log_claim(state, next).await?;
        }
        Err(GroupError::TimedOut)
    }

    /// BUG-5840. A `per-key` group in every region may pass an atomic entry on some of its shards and not on others. Its regions'
    /// places can be joined only if that entry has the same home in each.
    async fn check_homes_agree(&self, state: &GroupState) -> Result<(), GroupError> {
        for region in self.origins().filter(|_| state.terms.order == GroupOrder::PerKey) {
            let Some((after, through)) = state.progress.disputed_homes(region) else { continue };
            let (topics, place) =
                (self.topics_of(state).await?, state.progress.row_of(region).places().bookmark());
            let (mut backlog, mut read) =
                (self.session().read(&topics, Start::Bookmark(place), Until::End).await?, after);
            while !read.covers(&through)
                && let Some(entry) = backlog.next().await.transpose()?
            {
                let (stamp, origin) = (entry.stamp, entry.origin());
                if after[origin] < stamp
                    && stamp <= through[origin]
                    && !key_shards(&entry, &topics).is_empty()
                {
                    return Err(GroupError::Unaligned { region: self.region_name(region) });
                }
                read[origin] = read[origin].max(stamp);
            }
        }
        Ok(())
    }

    /// The round trip of a [`Claim`], for a group that keeps a log of its own. It waits until this region has all that those
    /// had logged when they got the local entry `mark`, and then for `linger`. With no mark, they must all be retired.
    pub async fn hear_from(
        &self,
        regions: &[Origin],
        mark: Option<Stamp>,
        linger: Duration,
    ) -> Result<(), GroupError> {
        let hear = HearFromRegions::new(mark.map(|it| it.epoch()), None).only(regions).then_wait(linger);
        self.shared().run(hear).await.map_err(|region| GroupError::Elsewhere { region })
    }

    /// The round trip of a Kafka group's [proposal](Claim::proposed). In a split, it waits only for the regions on this side.
    pub async fn hear_from_regions_in_reach(&self, mark: Stamp) -> Result<(), GroupError> {
        let hear = HearFromRegions::new(Some(mark.epoch()), None).within_reach();
        self.shared().run(hear).await.map_err(|region| GroupError::Elsewhere { region })
    }
}

impl Loaded {
    /// A group stores places, and no time. So a start that has a time waits until this region has every entry from before it.
    pub(super) async fn settle_start(&self, start: Start, topics: &[Topic]) -> Result<Start, GroupError> {
        let Some(time) = start.time() else { return Ok(start) };
        self.await_entries_before(time).await?;
        let Start::Bookmark(mut bookmark) = start else { return Ok(start) };
        let mut found = match self.session.read(topics, Start::Time(time), Until::End).await {
            // The bookmark's own places show whether anything that it wants is gone.
            Err(ReadError::Trimmed { .. }) => return Ok(Start::Bookmark(bookmark)),
            opened => opened?.bookmark(),
        };
        for (origin, _) in bookmark.context().seen.iter() {
            found.began[origin] = Stamp::ZERO;
        }
        bookmark.advance_to(&found);
        Ok(Start::Bookmark(bookmark))
    }

    async fn await_entries_before(&self, time: SystemTime) -> Result<(), GroupError> {
        let client = self.session.client();
        match time.duration_since(client.shared().wall_clock()) {
            Ok(ahead) if ahead > MAX_WAIT_FOR_START => return Err(GroupError::FutureStart),
            Ok(ahead) => client.shared().run(Sleep::new(ahead)).await,
            Err(_) => {}
        }
        let others = Vec::from_iter(client.origins().filter(|it| *it != client.origin()));
        if others.is_empty() {
            return Ok(());
        }
        self.hear_from(&others, Duration::ZERO).await.map_err(|error| match error {
            GroupError::Elsewhere { region } => GroupError::StartUnsettled { region },
            other => other,
        })
    }

    /// Waits until this region has all that those had logged when they got all that is in the log now.
    async fn hear_from(&self, regions: &[Origin], linger: Duration) -> Result<(), GroupError> {
        self.session.client().hear_from(regions, Some(self.mark().await?), linger).await
    }

    /// Watches the log for as long as a member may be silent. No record's time counts, since clocks may differ.
    async fn has_live_member(&mut self) -> Result<bool, GroupError> {
        self.catch_up().await?;
        let may_have_members =
            |state: &GroupState| state.is_attended || state.terms.claim.home == Home::EveryRegion;
        if !self.log.state.as_ref().is_some_and(may_have_members) {
            return Ok(false);
        }
        for _ in 0..LOOKS_FOR_MEMBERS {
            self.session.client().shared().run(Sleep::new(SESSION_TIMEOUT / LOOKS_FOR_MEMBERS)).await;
            if self.catch_up().await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Reads all that the group's home has logged so far. If no plan is left, any region may be that. Returns whether it
    /// read any activity.
    async fn catch_up(&mut self) -> Result<bool, GroupError> {
        let client = self.session.client().clone();
        let is_home = |region| self.log.state.iter().all(|it| it.terms.claim.other_home(region).is_none());
        let homes = Vec::from_iter(client.origins().filter(|it| *it != client.origin() && is_home(*it)));
        if !homes.is_empty() {
            self.hear_from(&homes, Duration::ZERO).await?;
        }
        self.read_to_new_mark().await
    }

    /// Appends a record and reads as far as that, which gives a lease. Returns whether it read any activity.
    async fn read_to_new_mark(&mut self) -> Result<bool, GroupError> {
        let (client, mark, mut was_active) = (self.session.client().clone(), self.mark().await?, false);
        while !self.log.has_read(mark) {
            let event = poll_fn(|context| {
                client
                    .shared()
                    .with(|state, now| self.log.poll_event(&mut state.machine, now, context.waker()))
            });
            was_active |= event.await?.is_activity();
        }
        Ok(was_active)
    }

    /// Appends a record that counts for nothing.
    async fn mark(&self) -> Result<Stamp, GroupError> {
        Ok(self.session.append(self.shard, "").await?)
    }

    /// It does nothing if another plan has come first.
    async fn log_claim(&self, state: GroupState, claim: Claim) -> Result<(), GroupError> {
        let (owners, current) = (state.owners.clone(), state.terms.claim);
        // A claim of a new term settles nothing, and so needs no lease.
        let settled = (claim.term == current.term).then_some(current);
        let (record, conditions) = self.log.plan(MemberId(0), state, claim, &owners).into_append(settled)?;
        match self.session.append_if([self.shard], record.to_bytes(), &conditions).await {
            Err(error) if error.conflict().is_none() => Err(error.into()),
            _ => Ok(()),
        }
    }
}
