//! Which region may make an update. Guards see only their own region's entries, so two regions that decide on one key can
//! both sell the last seat. See journal/630.

use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::SeqCst};

use super::home::{self, Sharing};
use crate::machine::HearFromRegions;
use crate::{ApplicationError, Client, Conditions, StateError, Topic};

/// How the updates of a [`StateMachine`](super::StateMachine) stay right in a cluster of several regions. Every replica of
/// a topic that makes updates must declare the same. The log records each region's kind of declaration, so the token must grant
/// reading and appending to the topic `_home.TOPIC`.
pub enum AcrossRegions<S> {
    /// Only the region of this name makes updates. Its first update has the log record it as the topic's home, which waits
    /// for a round trip to every other region. It then needs no other, and stays the home until it is retired.
    Home(String),
    /// Every region makes updates. Concurrent ones give the same state in any order, and none relies on what another
    /// region may be changing.
    Commuting,
    /// Each key has one region that updates it, which this function names from the state. Only an update of a key may
    /// change its owner. Updates of different keys must commute.
    #[expect(clippy::type_complexity, reason = "an alias would only hide its signature")]
    Owners(Box<dyn Fn(&S, &[u8]) -> Result<String, ApplicationError> + Send + Sync>),
}

impl<S> AcrossRegions<S> {
    /// See [`Self::Home`].
    pub fn home(region: impl Into<String>) -> Self {
        Self::Home(region.into())
    }

    /// See [`Self::Owners`].
    pub fn owners(owner: impl Fn(&S, &[u8]) -> String + Send + Sync + 'static) -> Self {
        Self::Owners(Box::new(move |state, key| Ok(owner(state, key))))
    }
}

/// Enforces a replica's declaration, or the lack of one.
pub(super) struct RegionRule<S> {
    declared: Option<AcrossRegions<S>>,
    client: Client,
    topic: Topic,
    /// The log records this region's declaration, and had no other region's that is unlike it.
    is_admitted: AtomicBool,
    /// Of the first so many regions, all but this one are retired.
    alone_among: AtomicU8,
}

impl<S> RegionRule<S> {
    pub fn new(declared: Option<AcrossRegions<S>>, client: &Client, topic: &Topic) -> Self {
        let (client, topic) = (client.clone(), topic.clone());
        Self { declared, client, topic, is_admitted: AtomicBool::new(false), alone_among: AtomicU8::new(1) }
    }

    /// Waits until this region may decide. The replica must catch up after this, since it may admit other regions' updates.
    pub async fn admit(&self) -> Result<(), StateError> {
        match &self.declared {
            None if !self.is_alone() => {
                let regions = self.regions();
                let all_are_retired = self.client.shared().run(HearFromRegions::new(None, None)).await;
                all_are_retired.map_err(|_| StateError::Undeclared)?;
                self.alone_among.fetch_max(regions, SeqCst);
            }
            Some(AcrossRegions::Home(region)) if !self.is_admitted.load(SeqCst) => {
                self.expect_here(region)?;
                home::settle(&self.client, &self.topic).await?;
                self.is_admitted.store(true, SeqCst);
            }
            Some(declared) if !self.is_admitted.load(SeqCst) => {
                let has_owners = matches!(declared, AcrossRegions::Owners(_));
                let sharing = if has_owners { Sharing::Owners } else { Sharing::Commuting };
                home::share(&self.client, &self.topic, sharing).await?;
                self.is_admitted.store(true, SeqCst);
            }
            _ => {}
        }
        Ok(())
    }

    /// Judges an update by the state that it is about to be decided on.
    pub fn check(&self, state: &S, keys: &[Vec<u8>]) -> Result<(), StateError> {
        match &self.declared {
            // The client may have heard of a new region as the replica caught up.
            None if !self.is_alone() => Err(StateError::Undeclared),
            Some(AcrossRegions::Owners(owner)) => keys
                .iter()
                .try_for_each(|key| self.expect_here(&owner(state, key).map_err(StateError::Application)?)),
            _ => Ok(()),
        }
    }

    /// What an update's append begins with. A region may be added while an undeclared one is being decided or sent.
    pub fn conditions(&self) -> Conditions {
        match self.declared {
            None => Conditions::new().while_regions_are(self.alone_among.load(SeqCst)),
            Some(_) => Conditions::new(),
        }
    }

    fn expect_here(&self, region: &str) -> Result<(), StateError> {
        let is_here = region == self.client.region_name(self.client.origin());
        if is_here { Ok(()) } else { Err(StateError::NotOwner { region: region.into() }) }
    }

    fn regions(&self) -> u8 {
        self.client.shared().state.lock().machine.origins()
    }

    fn is_alone(&self) -> bool {
        self.regions() <= self.alone_among.load(SeqCst)
    }
}
