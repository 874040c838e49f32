//! A clerk: one server of the marketplace, with books of its own.
//!
//! Clerks share nothing but the log. Any number may work in a region, and a new one learns
//! everything by replaying.

use anyhow::Context as _;
use sennit::{Client, Context, Origin, Session, Stamp, Start, Until};

use crate::books::{Action, Books, Seller, Verdict};

pub const SELLERS: Seller = 6;

/// Each attempt lasts as long as the client's timeout.
const ATTEMPTS: u32 = 3;

pub struct Clerk {
    pub books: Books,
    session: Session,
    /// Where in the log the books have got to.
    place: Start,
}

impl Clerk {
    pub fn new(client: &Client) -> Self {
        Self { books: Books::default(), session: client.session(), place: Start::Beginning }
    }

    pub fn region(&self) -> Origin {
        self.session.client().origin()
    }

    /// Appends an action, and replays the log past it to learn what came of it. Neither step waits
    /// for another region.
    pub async fn act(&mut self, action: Action) -> anyhow::Result<Verdict> {
        let stamp = self.append(&action).await?;
        let mut verdict = None;
        self.replay(|replayed, outcome| verdict = verdict.or((replayed == stamp).then_some(outcome))).await?;
        verdict.context("a read to the end lacked an entry that was acknowledged before it")
    }

    /// Shelves what has been allotted to this region. If two clerks try, the second is declined.
    pub async fn receive_allotments(&mut self) -> anyhow::Result<()> {
        for (allotment, sent) in self.books.in_transit.clone() {
            if sent.to == self.region() {
                self.act(Action::Receive { seller: sent.seller, allotment }).await?;
            }
        }
        Ok(())
    }

    /// All that this clerk has done or seen.
    pub fn context(&self) -> Context {
        self.session.context()
    }

    /// Brings the books up to all that other clerks, in any regions, had done or seen.
    pub async fn catch_up_with(&mut self, contexts: &[Context]) -> anyhow::Result<()> {
        for context in contexts {
            self.session.follow(context).await?;
        }
        self.replay(|_, _| {}).await
    }

    /// The key makes it safe to try again when nobody can say whether an attempt got through.
    async fn append(&self, action: &Action) -> anyhow::Result<Stamp> {
        let (key, data) = (self.session.client().new_key(), serde_json::to_vec(action)?);
        let attempt = || self.session.append_keyed(&key, action.shards(), &data);
        let mut outcome = attempt().await;
        for _ in 1..ATTEMPTS {
            if outcome.is_err_and(|error| error.is_retryable()) {
                outcome = attempt().await;
            }
        }
        Ok(outcome?)
    }

    /// A move makes one seller's stock depend on another's, so one reader takes all of their shards.
    async fn replay(&mut self, mut observe: impl FnMut(Stamp, Verdict)) -> anyhow::Result<()> {
        let mut reader = self.session.read(0..SELLERS, self.place.clone(), Until::End).await?;
        while let Some(entry) = reader.next().await.transpose()? {
            let action = serde_json::from_slice(&entry.data)?;
            observe(entry.stamp, self.books.apply(entry.stamp, &action));
            self.place = Start::Bookmark(reader.bookmark());
        }
        Ok(())
    }
}
